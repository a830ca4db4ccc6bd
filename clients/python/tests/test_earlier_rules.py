"""The verification of a statement from before rules 4."""

import shutil
from pathlib import Path

import kairn

FIXTURE = Path(__file__).parents[3] / "crates/kairn/tests/fixtures/format-1.tar.gz"


def test_verification_says_that_names_are_not_certified(cluster, tmp_path):
    shutil.unpack_archive(FIXTURE, tmp_path)
    path, network = tmp_path / "statement.json", tmp_path / "network"
    verified = kairn.verify_statement(path.read_bytes(), network, cluster.executable)
    assert not verified.are_names_certified
    assert "ANY BIC OR ISIN" in cluster.run_command("verify", path, f"--network={network}")
