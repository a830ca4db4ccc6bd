"""A pool of HTTP connections to one node."""

import http.client
import ipaddress
import os
import selectors
import ssl
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from urllib.parse import urlsplit

# Shorter than the node keeps an idle connection, so that no request meets a closing one.
MAX_IDLE_SECONDS = 5.0

# `poll` takes one system call, and unlike `select` it accepts any descriptor.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class ConnectError(OSError):
    """No connection was made, so nothing was sent."""


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _is_closed_by_peer(connection: http.client.HTTPConnection) -> bool:
    with _Selector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return bool(selector.select(0))


class ConnectionPool:
    """Threads may share it. It uses no proxy, because a proxy would receive the token."""

    def __init__(self, url: str, ssl_context: ssl.SSLContext | None) -> None:
        parts = urlsplit(url)
        self._host = parts.hostname or ""
        is_secure = parts.scheme == "https" and bool(self._host)
        if not (is_secure or parts.scheme == "http" and _is_loopback(self._host)):
            raise ValueError(f"url must use https, or http with a loopback address: {url!r}")
        self._port = parts.port or (443 if is_secure else 80)
        self._ssl_context = (ssl_context or ssl.create_default_context()) if is_secure else None
        self._idle: deque[tuple[http.client.HTTPConnection, float, int]] = deque()

    def close(self) -> None:
        while self._idle:
            self._idle.pop()[0].close()

    @contextmanager
    def borrow_connection(self, timeout_seconds: float) -> Iterator[http.client.HTTPConnection]:
        connection = self._take_idle_connection() or self._open_connection(timeout_seconds)
        try:
            connection.sock.settimeout(timeout_seconds)
            yield connection
        except BaseException:
            connection.close()
            raise
        if connection.sock:
            self._idle.append((connection, time.monotonic(), os.getpid()))

    def _take_idle_connection(self) -> http.client.HTTPConnection | None:
        while True:
            try:
                connection, release_time, process_id = self._idle.pop()
            except IndexError:
                return None
            is_recent = time.monotonic() - release_time < MAX_IDLE_SECONDS
            # A socket that a fork inherited would deliver the responses of other processes.
            if process_id == os.getpid() and is_recent and not _is_closed_by_peer(connection):
                return connection
            connection.close()

    def _open_connection(self, timeout_seconds: float) -> http.client.HTTPConnection:
        connection = (
            http.client.HTTPSConnection(self._host, self._port, context=self._ssl_context)
            if self._ssl_context
            else http.client.HTTPConnection(self._host, self._port)
        )
        connection.timeout = timeout_seconds
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            raise ConnectError(str(error)) from error
        return connection
