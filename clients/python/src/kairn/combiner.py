"""Combines the small submissions of concurrent threads, because a request costs more than a trade."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Generic, TypeVar

from .errors import OutcomeUnknownError, UnavailableError

MAX_REQUESTS_IN_FLIGHT = 4
MAX_COMBINED_ITEMS = 1000
# A request that has waited this long is sent even if the others are still in flight.
MAX_DELAY_SECONDS = 0.02

Item = TypeVar("Item")
Result = TypeVar("Result")
Shared = TypeVar("Shared")


class RequestCombiner(Generic[Item, Result, Shared]):
    """`send` is idempotent, and returns one result per item, and a value for all callers.

    Its second parameter says whether the items are those of several callers.
    """

    def __init__(self, send: Callable[[list[Item], bool], tuple[list[Result], Shared]]) -> None:
        self._send = send
        self._permits = threading.Semaphore(MAX_REQUESTS_IN_FLIGHT)
        self._lock = threading.Lock()
        self._unsent: tuple[list[Item], Future[tuple[list[Result], Shared]]] | None = None

    def send_items(self, items: list[Item]) -> tuple[list[Result], Shared]:
        with self._lock:
            if self._unsent is None or len(self._unsent[0]) + len(items) > MAX_COMBINED_ITEMS:
                self._unsent = ([], Future())
            combined, future = self._unsent
            start_index = len(combined)
            combined += items
        if start_index == 0:
            self._send_combined(combined, len(items), future)
        error = future.exception()
        # Another caller's item may be the cause of any other error.
        is_shared = error is None or isinstance(error, OutcomeUnknownError | UnavailableError)
        if is_shared or len(combined) == len(items):
            results, shared = future.result()
            return results[start_index : start_index + len(items)], shared
        return self._send(items, False)

    def _send_combined(
        self, combined: list[Item], own_count: int, future: Future[tuple[list[Result], Shared]]
    ) -> None:
        has_permit = False
        try:
            try:
                has_permit = self._permits.acquire(timeout=MAX_DELAY_SECONDS)
            finally:
                with self._lock:
                    if self._unsent and self._unsent[0] is combined:
                        self._unsent = None
            future.set_result(self._send(combined, len(combined) > own_count))
        except Exception as error:  # noqa: BLE001
            future.set_exception(error)
        finally:
            if has_permit:
                self._permits.release()
            if not future.done():
                future.set_exception(OutcomeUnknownError("the sending thread was interrupted"))
