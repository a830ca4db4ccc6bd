"""Submits encoded events through the native client library of the `tigerbeetle` package.

The package's `ClientSync` converts each event and result in Python, which takes most of eight
cores at TigerBeetle's throughput (journal/peers.md). It also has no request timeout.
"""

import ctypes
from queue import Empty, SimpleQueue
from typing import Any, Protocol

from tigerbeetle import bindings

from scenario_files import CheckError


class Session(Protocol):
    def submit_request(self, operation: bindings.Operation, events: bytes) -> bytes:
        """Send `events` in TigerBeetle's binary layout, and return the encoded results."""


class NativeSession:
    """One client session, with one request in flight. Close it after any error."""

    def __init__(self, cluster_id: int, addresses: str, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._replies: SimpleQueue[bytes] = SimpleQueue()
        # The library holds pointers to these four until `close`, even after a timeout.
        self._client = bindings.CClient()
        self._callback = bindings.OnCompletion(self._store_reply)
        self._packet = bindings.CPacket()
        self._events = b""
        status = bindings.tb_client_init(
            self._client,
            (ctypes.c_uint8 * 16).from_buffer_copy(cluster_id.to_bytes(16, "little")),
            addresses.encode(),
            len(addresses.encode()),
            None,
            self._callback,
        )
        if status != bindings.InitStatus.SUCCESS:
            raise ValueError(f"cannot create a client for addresses {addresses!r}: {status.name}")

    def _store_reply(self, _context: int, _packet: Any, _time: int, data: int, size: int) -> None:
        self._replies.put(ctypes.string_at(data, size))

    def submit_request(self, operation: bindings.Operation, events: bytes) -> bytes:
        self._events = events
        self._packet = bindings.CPacket(
            operation=operation,
            data=ctypes.cast(ctypes.c_char_p(events), ctypes.c_void_p),
            data_size=len(events),
        )
        bindings.tb_client_submit(self._client, self._packet)
        try:
            reply = self._replies.get(timeout=self._timeout_seconds)
        except Empty:
            message = f"no reply to {operation.name} within {self._timeout_seconds} s"
            raise TimeoutError(message) from None
        if (status := bindings.PacketStatus(self._packet.status)) != bindings.PacketStatus.OK:
            raise CheckError(f"{operation.name} failed with status {status.name}")
        return reply

    def close(self) -> None:
        bindings.tb_client_deinit(self._client)
