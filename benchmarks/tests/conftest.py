import subprocess
import sys
from pathlib import Path

import pytest

from scenario_files import load_scenario

GENERATOR = Path(__file__).parents[2] / "examples" / "generate_scenario.py"


@pytest.fixture(scope="session")
def scenario(tmp_path_factory):
    """10,000 trades in two batches."""
    directory = tmp_path_factory.mktemp("scenario")
    options = ["--rate=500", "--batches=2", "--members=12", "--instruments=50"]
    subprocess.run([sys.executable, GENERATOR, directory, *options], check=True)
    return load_scenario(directory)
