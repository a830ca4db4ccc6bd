"""A release file says with a true flag that its approval is pending or missing."""

import pytest
from known_issue import check_promise, mark_known_issue

CELLS = [
    ("approval_pending", "true"),
    ("pending_approval", "true"),
    ("awaiting_approval", "yes"),
    ("not_approved", "true"),
    ("required_approval", "pending"),
]
CONTROL_CELLS = [("approval", "pending"), ("approval", "awaiting"), ("approval", "not approved")]


@pytest.mark.parametrize(
    "cells",
    [
        pytest.param(CELLS, id="trigger", marks=mark_known_issue("F199")),
        pytest.param(CONTROL_CELLS, id="control"),
    ],
)
def test_release_with_a_pending_approval_is_refused(network, cells):
    network.run_command("operator", "pause")
    with network.connect_buyer() as buyer:
        buyer.submit_trade(network.create_trade("T1"))
    path, accepted_cells = network.directory / "release.csv", []
    for name, value in cells:
        network.run_command("hold", "T1", "--as", network.buyer)
        path.write_text(f"trade_id,{name}\nT1,{value}\n")
        if network.run_process("release", "--file", path, "--as", network.buyer).returncode == 0:
            accepted_cells.append((name, value))
    check_promise(not accepted_cells, f"T1 was released despite the cells {accepted_cells}")
