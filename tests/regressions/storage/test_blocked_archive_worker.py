"""An archive is mounted again while the replica's worker is blocked in the old mount."""

from hung_archive import get_archive_error, hang_during_move
from local_network import check_equal


def test_replica_archives_again_after_a_hang_during_a_move(network, monkeypatch, tmp_path):
    has_moved = hang_during_move(network, monkeypatch, tmp_path)
    network.wait_for_check(lambda: check_equal("moved", has_moved(), True), 25)
    network.wait_for_check(lambda: check_equal("error", get_archive_error(network), None))
