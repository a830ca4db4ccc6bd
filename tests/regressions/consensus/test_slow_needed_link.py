"""One follower has failed, and the link to the other has a high latency."""

import queue
import socket
import threading
import time
from contextlib import contextmanager, suppress

from local_network import CheckError
from running_network import shift_ports

SETTLEMENT_TIMEOUT_SECONDS = 60


class LatencyProxy:
    """Delays each direction by half of `round_trip_seconds`. It loses no byte."""

    def __init__(self, listener, target_port):
        self.listener, self.target_port = listener, target_port
        self.round_trip_seconds = 0
        self.connections = []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                try:
                    server = socket.create_connection(("127.0.0.1", self.target_port))
                except OSError:
                    client.close()
                    continue
                # A reset may close a listed socket at once, and an error here would end the proxy.
                for connection in (client, server):
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.connections += [client, server]
                for source, target in [(client, server), (server, client)]:
                    chunks = queue.SimpleQueue()
                    for task, end in [(self.read_chunks, source), (self.write_chunks, target)]:
                        threading.Thread(target=task, args=(end, chunks), daemon=True).start()

    def read_chunks(self, source, chunks):
        with suppress(OSError):
            while data := source.recv(65536):
                chunks.put((time.monotonic() + self.round_trip_seconds / 2, data))
        chunks.put(None)

    def write_chunks(self, target, chunks):
        with suppress(OSError):
            for due_time, data in iter(chunks.get, None):
                time.sleep(max(0, due_time - time.monotonic()))
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    def reset_connections(self):
        while self.connections:
            with suppress(OSError), self.connections.pop() as connection:
                connection.shutdown(socket.SHUT_RDWR)


@contextmanager
def run_proxy(network, replica):
    """Move the stopped `replica` to another port, and forward its registered one."""
    path, old_address = network.get_config_path(replica), network.read_address(replica)
    path.write_text(shift_ports(path.read_text()))
    old_port, port = (int(it.split(":")[1]) for it in (old_address, network.read_address(replica)))
    with socket.create_server(("127.0.0.1", old_port)) as listener:
        proxy = LatencyProxy(listener, port)
        try:
            yield proxy
        finally:
            listener.shutdown(socket.SHUT_RDWR)
            proxy.reset_connections()


def check_settlement(network, round_trip_ms):
    network.crash_nodes(*network.replicas)
    first, second, third = network.replicas
    with run_proxy(network, first) as first_proxy, run_proxy(network, second) as second_proxy:
        network.start_nodes(*network.replicas)
        network.wait_for_replicas(3)
        network.wait_for_batches(1)
        last_batch = network.get_settled_batch() + 4

        network.crash_nodes(third)
        for proxy in (first_proxy, second_proxy):
            proxy.round_trip_seconds = round_trip_ms / 1000
            proxy.reset_connections()

        def check_batch():
            if f"settled batch_id={last_batch} " not in network.read_log(first):
                raise CheckError(f"batch {last_batch} has not settled")

        network.wait_for_check(check_batch, SETTLEMENT_TIMEOUT_SECONDS)


def test_settles_with_a_high_latency_on_the_needed_link(network):
    check_settlement(network, round_trip_ms=700)
