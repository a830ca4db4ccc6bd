"""A dealer deposits its shortfall while a batch without the backlog awaits funding."""

from overlapping_deposit import read_shortfalls_after_deposit


def test_deposit_of_the_shortfall_leaves_no_projected_shortfall(tmp_path):
    assert read_shortfalls_after_deposit(tmp_path, is_restarted=False) == {}


def test_restart_after_an_overlapping_batch_adds_no_shortfall(tmp_path):
    assert read_shortfalls_after_deposit(tmp_path, is_restarted=True) == {}
