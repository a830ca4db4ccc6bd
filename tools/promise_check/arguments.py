"""The command line."""

import argparse
import shutil
from pathlib import Path

DESCRIPTION = "Run a network under load and faults, and check what its clients saw."


def parse_arguments(fault_names: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="tools/promise_check", description=DESCRIPTION, allow_abbrev=False
    )
    parser.add_argument("executable", type=Path, help="the kairn executable")
    parser.add_argument("--seed", type=int, default=1, help="of the load and the order of faults")
    parser.add_argument(
        "--duration",
        type=float,
        default=0,
        metavar="SECONDS",
        help="repeat the round of all faults until this time has passed (default: one round)",
    )
    parser.add_argument("--rate", type=int, default=3000, help="the most new trades per second")
    parser.add_argument("--keep", action="store_true", help="keep the files of a run that passes")
    parser.add_argument(
        "--recoveries", action="store_true", help="repeat losses of data for all of --duration"
    )
    parser.add_argument(
        "--fault",
        action="append",
        default=[],
        choices=fault_names,
        metavar="NAME",
        help="inject only this fault, and require no check of every promise; one of %(choices)s",
    )
    remote_group = parser.add_argument_group("replicas on other machines")
    mode_group = remote_group.add_mutually_exclusive_group()
    mode_group.add_argument(
        "--create",
        type=Path,
        metavar="DIRECTORY",
        help="only write the keys and configuration files of the replicas of --replica",
    )
    mode_group.add_argument(
        "--attach",
        type=Path,
        metavar="DIRECTORY",
        help="use the new, running replicas of --create, and inject no fault into them",
    )
    remote_group.add_argument("--replica", action="append", default=[], metavar="HOST:PORT")
    arguments = parser.parse_args()
    if bool(arguments.create) != bool(arguments.replica):
        parser.error("--create and --replica need each other")
    if arguments.create and arguments.create.exists():
        parser.error(f"the directory of --create, {arguments.create}, already exists")
    if arguments.attach and not (arguments.attach / "network/network.toml").is_file():
        parser.error(f"{arguments.attach} has no network/network.toml; write it with --create")
    if (arguments.attach or arguments.recoveries) and arguments.duration <= 0:
        parser.error("--attach and --recoveries need a positive --duration")
    if arguments.attach and arguments.recoveries:
        parser.error("--recoveries needs control of the replicas, which --attach lacks")
    if arguments.fault and (arguments.attach or arguments.recoveries):
        parser.error("--fault excludes --attach and --recoveries")
    if shutil.which(arguments.executable.resolve()) is None:
        parser.error(f"{arguments.executable} is not an executable file")
    return arguments
