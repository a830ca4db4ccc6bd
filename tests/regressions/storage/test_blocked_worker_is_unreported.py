"""A replica whose archive worker stays blocked says so."""

from hung_archive import get_archive_error, hang_during_move
from local_network import check_equal


def test_replica_archives_again_or_reports_an_error(network, monkeypatch, tmp_path):
    has_moved = hang_during_move(network, monkeypatch, tmp_path)

    def check_outcome():
        is_reported = "restart the replica" in str(get_archive_error(network))
        check_equal("moved or reported", has_moved() or is_reported, True)

    network.wait_for_check(check_outcome)
