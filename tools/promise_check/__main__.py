"""Runs `promise_check.run` in new namespaces, so no address, route or process outlives it."""

import os
import sys
from pathlib import Path

if __name__ == "__main__":
    repository = Path(__file__).resolve().parents[2]
    os.environ["PYTHONPATH"] = f"{repository}/tools:{repository}/clients/python/src"
    command = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
    if os.geteuid() != 0:
        command.append("--map-root-user")
    os.execvp("unshare", [*command, sys.executable, "-m", "promise_check.run", *sys.argv[1:]])
