"""A dealer deposits its shortfall during a batch without the backlog, and restarts its node."""

from known_issue import check_promise, mark_known_issue
from overlapping_deposit import read_shortfalls_after_deposit


@mark_known_issue("F285")
def test_restart_after_an_overlapping_batch_adds_no_shortfall(tmp_path):
    shortfalls = read_shortfalls_after_deposit(tmp_path, is_restarted=True)
    check_promise(not shortfalls, f"after the deposit of 10, the projection lacks {shortfalls}")
