"""Runs `promise_check.run` in new namespaces, so no address, route or process outlives it."""

import os
import sys
from pathlib import Path

if __name__ == "__main__":
    repository = Path(__file__).resolve().parents[2]
    paths = [f"{repository}/tools", f"{repository}/clients/python/src", os.getenv("PYTHONPATH")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    command = ["unshare", "--pid", "--kill-child", "--mount-proc"]
    if not any(argument.partition("=")[0] == "--attach" for argument in sys.argv):
        command.append("--net")
    if os.geteuid() != 0:
        command.append("--map-root-user")
    os.execvp("unshare", [*command, sys.executable, "-m", "promise_check.run", *sys.argv[1:]])
