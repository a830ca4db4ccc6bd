from pathlib import Path

from import_cycles import find_cycles


def test_consensus_crate_has_no_import_cycle():
    source_directory = Path(__file__).parents[1] / "crates/kairn-consensus/src"
    assert (source_directory / "lib.rs").is_file()
    assert find_cycles(source_directory) == []


def test_finds_a_cycle_through_nested_and_exported_paths(tmp_path):
    (tmp_path / "log").mkdir()
    (tmp_path / "lib.rs").write_text("pub use handle::Handle;\n")
    (tmp_path / "handle.rs").write_text("use crate::{error::Error, log::{Log, view::View}};\n")
    (tmp_path / "error.rs").write_text("use std::fmt;\n")
    (tmp_path / "log/mod.rs").write_text("use crate::error::Error;\n")
    (tmp_path / "log/view.rs").write_text("use super::Log;\n")
    assert find_cycles(tmp_path) == []

    (tmp_path / "log/mod.rs").write_text("use crate::Handle as Owner;\n")
    assert find_cycles(tmp_path) == [["crate::handle", "crate::log", "crate::log::view"]]
