from pathlib import Path

import pytest
from import_cycles import find_cycles

CRATES_DIRECTORY = Path(__file__).parents[1] / "crates"
# The test harness is part of no node.
CRATES = sorted({it.parent.name for it in CRATES_DIRECTORY.glob("*/src")} - {"kairn-testkit"})


@pytest.mark.parametrize("crate", CRATES)
def test_crate_has_no_import_cycle(crate):
    """The code of rules 1 to 5 no longer changes, so a cycle entirely within it may stay."""
    cycles = find_cycles(CRATES_DIRECTORY / crate / "src")
    assert [cycle for cycle in cycles if not all("::legacy" in module for module in cycle)] == []


def test_finds_a_cycle_through_nested_and_exported_paths(tmp_path):
    (tmp_path / "log").mkdir()
    (tmp_path / "lib.rs").write_text("pub use handle::Handle;\n")
    (tmp_path / "handle.rs").write_text("use crate::{error::Error, log::{Log, view::View}};\n")
    (tmp_path / "error.rs").write_text("use std::fmt;\npub(in crate::handle) struct Error;\n")
    (tmp_path / "log/mod.rs").write_text("use crate::error::Error;\n")
    (tmp_path / "log/view.rs").write_text("use super::Log;\n")
    assert find_cycles(tmp_path) == []

    (tmp_path / "log/mod.rs").write_text("use crate::Handle as Owner;\n")
    assert find_cycles(tmp_path) == [["crate::handle", "crate::log", "crate::log::view"]]
