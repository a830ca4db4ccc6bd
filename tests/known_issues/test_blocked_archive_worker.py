"""An archive is mounted again while the replica's worker is blocked in the old mount."""

from contextlib import suppress

from hung_archive import hang_during_move
from known_issue import check_promise, mark_known_issue
from local_network import CheckError, check_equal


@mark_known_issue("F144", is_race=True)
def test_replica_archives_again_after_a_hang_during_a_move(network, monkeypatch, tmp_path):
    has_moved = hang_during_move(network, monkeypatch, tmp_path)
    with suppress(CheckError):
        network.wait_for_check(lambda: check_equal("moved", has_moved(), True), 25)
    network.check_nodes_running()
    check_promise(has_moved(), "no chunk is archived")
