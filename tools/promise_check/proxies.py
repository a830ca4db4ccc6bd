"""Proxies on loopback that keep a request in transit until the caller delivers it."""

import http.client
import re
import socket
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial

from local_network import TIMEOUT_SECONDS

RECEIVE_BYTES = 1 << 16
TLS_HEADER_BYTES = 5
# A replica cancels a call whose connection closes before the command has entered its log.
LINGER_SECONDS = 0.5


def start_daemon(function: Callable[[], None]) -> None:
    def ignore_closed_socket() -> None:
        with suppress(OSError):
            function()

    threading.Thread(target=ignore_closed_socket, daemon=True).start()


def connect_socket(address: str) -> socket.socket:
    host, _, port = address.rpartition(":")
    connection = socket.create_connection((host, int(port)), TIMEOUT_SECONDS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def close_socket(connection: socket.socket) -> None:
    """Also wake the threads that wait for `connection`."""
    with connection, suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


class Proxy(ExitStack):
    """Forwards every response at once. Its sockets close at the end of its `with` block."""

    def add_listener(self, target_address: str) -> str:
        """Return the `host:port` whose connections are forwarded to `target_address`."""
        listener = socket.create_server(("127.0.0.1", 0))
        self.callback(close_socket, listener)

        def forward_responses(client: socket.socket, server: socket.socket) -> None:
            while data := server.recv(RECEIVE_BYTES):
                with suppress(OSError):
                    client.sendall(data)
            close_socket(client)

        def forward_connection(client: socket.socket) -> None:
            try:
                server = connect_socket(target_address)
                self.callback(close_socket, server)
                start_daemon(partial(forward_responses, client, server))
                self._forward_requests(client, server)
            finally:
                close_socket(client)

        def accept_connections() -> None:
            while True:
                client, _ = listener.accept()
                client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                start_daemon(partial(forward_connection, client))

        start_daemon(accept_connections)
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def _forward_requests(self, client: socket.socket, server: socket.socket) -> None:
        raise NotImplementedError


class HttpDelayProxy(Proxy):
    """Keeps the first request that is no GET, and closes its client's connection."""

    def __init__(self, target_address: str) -> None:
        super().__init__()
        self._target_address = target_address
        self.delayed_request = b""
        self.url = f"http://{self.add_listener(target_address)}"

    def _forward_requests(self, client: socket.socket, server: socket.socket) -> None:
        with client.makefile("rb") as reader:
            while head := reader.readline():
                while (line := reader.readline()).strip():
                    head += line
                length = re.search(rb"(?im)^content-length: *(\d+)", head)
                request = head + line + reader.read(int(length[1]) if length else 0)
                if not (self.delayed_request or request.startswith(b"GET ")):
                    self.delayed_request = request
                    return
                server.sendall(request)

    def deliver_request(self) -> str:
        """Return the response's status and the start of its body."""
        with connect_socket(self._target_address) as connection:
            connection.sendall(self.delayed_request)
            with http.client.HTTPResponse(connection) as response:
                response.begin()
                return f"{response.status} {response.read(200).decode(errors='replace')}"


class TlsDelayProxy(Proxy):
    """Keeps the first TLS record with a length in `record_lengths`, and all that follow it."""

    def __init__(self, record_lengths: range) -> None:
        super().__init__()
        self._record_lengths = record_lengths
        self._delayed_records: list[tuple[socket.socket, bytes]] = []

    def _forward_requests(self, client: socket.socket, server: socket.socket) -> None:
        with client.makefile("rb") as reader:
            while header := reader.read(TLS_HEADER_BYTES):
                body = reader.read(int.from_bytes(header[-2:]))
                if self._delayed_records or len(body) in self._record_lengths:
                    self._delayed_records.append((server, header + body))
                else:
                    server.sendall(header + body)

    def deliver_records(self) -> None:
        for server, record in self._delayed_records:
            with suppress(OSError):
                server.sendall(record)
        time.sleep(LINGER_SECONDS)
