"""Commands whose reads from a chosen replica meet an election, or a network file that is too new."""

import os
import shutil
import socket
import subprocess
import threading
from contextlib import contextmanager, suppress

from local_network import check_equal
from running_network import KAIRN, Network, choose_first_port


@contextmanager
def start_command(network, *arguments):
    command = [KAIRN, *arguments, "--timeout-ms=60000"]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, cwd=network.directory, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def test_backup_waits_for_a_leader(network):
    network.run_command("backup", "backup")
    # After its queries, the command creates `log`, opens `manifest`, and asks for the copy.
    log, manifest = (network.directory / "backup" / name for name in ("log", "manifest"))
    shutil.rmtree(log)
    manifest.unlink()
    os.mkfifo(manifest)
    with start_command(network, "backup", "backup") as process:
        network.wait_for_check(lambda: check_equal("log exists", log.exists(), True))
        network.crash_nodes("replicas/2", "replicas/3")
        with manifest.rename(network.directory / "fifo").open("r+b", buffering=0):
            # This is the notice of a retry, or the error.
            first_line = process.stderr.readline()
        network.start_nodes("replicas/2", "replicas/3")
        assert process.wait() == 0, first_line + process.stderr.read()
    network.run_command("backup", "backup", "--verify-only")


def copy_bytes(source, target):
    with suppress(OSError), source:
        while data := source.recv(65536):
            target.sendall(data)


def forward_connections(listener, address, dropped_count):
    host, port = address.split(":")
    with suppress(OSError):
        for _ in range(dropped_count):
            listener.accept()[0].close()
        while True:
            ends = listener.accept()[0], socket.create_connection((host, int(port)))
            for direction in (ends, ends[::-1]):
                threading.Thread(target=copy_bytes, args=direction, daemon=True).start()


def test_movements_wait_for_a_second_replica(network):
    expected = network.run_command("movements")["movements"]
    network.crash_nodes("replicas/3")
    address, path = network.read_address("replicas/2"), network.directory / "network/network.toml"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        proxy_address = f"127.0.0.1:{listener.getsockname()[1]}"
        path.write_text(path.read_text().replace(address, proxy_address))
        network.wait_for_member(network.buyer)
        arguments = (listener, address, 20)
        threading.Thread(target=forward_connections, args=arguments, daemon=True).start()
        assert network.run_command("movements", "--timeout-ms=60000")["movements"] == expected


def test_movements_of_the_only_replica_with_a_newer_network_file(tmp_path):
    network, port = Network(tmp_path, KAIRN), choose_first_port()
    network.run_command("init", "--replicas=1", "--members=2", f"--first-port={port}")
    network.provision_ledger()
    try:
        network.start_nodes("replicas/1")
        network.wait_for_replicas(1)
        expected = network.run_command("movements")["movements"]
        key = network.run_command("keygen", "network/replicas/2")["public_key"]
        with (tmp_path / "network/network.toml").open("a") as file:
            file.write(
                f'\n[[replicas]]\nid = 2\nkey = "{key}"\naddress = "127.0.0.1:{port + 21}"\n'
            )
        assert network.run_command("movements")["movements"] == expected
    finally:
        network.kill_nodes()
