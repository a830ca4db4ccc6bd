"""An archive hangs, and is mounted again while the calls to the old mount stay blocked."""

import os

from hung_archive import get_archive_error
from local_network import check_equal


def test_replica_uses_an_archive_that_was_mounted_again(network):
    path = network.get_config_path("replicas/1")
    path.write_text('archive_directory = "archive"\n' + path.read_text())
    network.set_option("replicas/1", "local_history_batches", "2")
    network.stop_node("replicas/1")
    network.start_nodes("replicas/1")
    archive = path.with_name("archive")
    network.wait_for_check(lambda: check_equal("archived", any(archive.glob("*.chunk")), True))

    # Opening a FIFO blocks, as any call to a hard mount of a dead file server does.
    intact, hung = path.with_name("intact"), path.with_name("hung")
    hung.mkdir()
    os.mkfifo(hung / "owner")
    archive.rename(intact)
    hung.rename(archive)
    network.wait_for_check(
        lambda: check_equal("hung", "has not answered" in str(get_archive_error(network)), True)
    )
    # As `umount --lazy` and a new mount do, this leaves the earlier calls blocked.
    archive.rename(hung)
    intact.rename(archive)
    chunk_count = len(list(archive.glob("*.chunk")))
    network.wait_for_check(lambda: check_equal("archive_error", get_archive_error(network), None))
    network.wait_for_check(
        lambda: check_equal("moved", len(list(archive.glob("*.chunk"))) > chunk_count, True)
    )
