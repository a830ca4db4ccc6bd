"""Sends requests, retries them, and turns failures into this package's exceptions."""

import http.client
import random
import shutil
import ssl
import time
from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path
from urllib.parse import urlencode, urlsplit

import msgspec

from .connections import ConnectError, ConnectionPool
from .errors import (
    ApiError,
    AuthenticationError,
    CursorAbandonedError,
    NotActiveError,
    NotFoundError,
    OutcomeUnknownError,
    RejectedError,
    UnavailableError,
)
from .models import decode_json

MIN_BACKOFF_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 1.0
DOWNLOAD_BLOCK_BYTES = 1 << 20

ERROR_TYPES: dict[str, type[ApiError]] = {
    "unauthenticated": AuthenticationError,
    "not_found": NotFoundError,
    "rejected": RejectedError,
    "not_active": NotActiveError,
    "cursor_abandoned": CursorAbandonedError,
}


@dataclass(frozen=True, slots=True)
class _ResumePoint:
    cursor: int
    settled_batch: int


@dataclass(frozen=True, slots=True)
class _ErrorBody:
    code: str
    message: str
    resume: _ResumePoint | None = None


@dataclass(slots=True)
class OrderToken:
    """Tells the node when a write began. The transport fetches a value that is absent.

    Only a submission sets `is_renewable`. With a new value, another write could undo a later one.
    A renewed submission also sends `first_value`, so that it holds no trade that was since released.
    """

    value: str | None = None
    first_value: str | None = None
    is_renewable: bool = False
    is_for_promotion: bool = False


def iterate_attempts(timeout_seconds: float) -> Iterator[float]:
    """Yield the seconds left, at once and then after each exponential backoff with jitter."""
    deadline = time.monotonic() + timeout_seconds
    remaining_seconds, backoff_seconds = timeout_seconds, MIN_BACKOFF_SECONDS
    while True:
        yield remaining_seconds
        time.sleep(backoff_seconds * random.uniform(0.5, 1.0))
        backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)
        if (remaining_seconds := deadline - time.monotonic()) <= 0:
            return


def _decode_error(status: int, content: bytes) -> ApiError:
    try:
        body = decode_json(content, _ErrorBody)
    except msgspec.DecodeError:
        return ApiError(f"http_{status}", content[:200].decode(errors="replace"))
    error = ERROR_TYPES.get(body.code, ApiError)(body.code, body.message)
    if isinstance(error, CursorAbandonedError) and body.resume:
        error.resume_cursor, error.settled_batch = body.resume.cursor, body.resume.settled_batch
    return error


def _receive_headers(connection: http.client.HTTPConnection) -> http.client.HTTPResponse:
    response = connection.getresponse()
    # `http.client` takes a closed connection for the end of the headers, and of such a body.
    if response.length is None and not response.chunked:
        response.close()
        raise http.client.HTTPException("the response has no Content-Length, and is not chunked")
    return response


def _read_body(response: http.client.HTTPResponse, output_path: Path | None) -> bytes:
    if output_path is None:
        return response.read()
    with output_path.open("wb") as output:
        shutil.copyfileobj(response, output, DOWNLOAD_BLOCK_BYTES)
    if response.length:
        raise http.client.IncompleteRead(b"", response.length)
    return b""


class Transport:
    def __init__(self, url: str, token: str, ssl_context: ssl.SSLContext | None) -> None:
        if not (token.isascii() and token.isprintable() and token and " " not in token):
            raise ValueError("token must be printable ASCII without spaces")
        self._pool = ConnectionPool(url, ssl_context)
        self._url = url.rstrip("/")
        self._base_path = urlsplit(self._url).path
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

    def close(self) -> None:
        self._pool.close()

    def _fetch_order_token(self, order: OrderToken, timeout_seconds: float) -> str:
        query = {"is_for_promotion": "true" if order.is_for_promotion else None}
        response = self.send_request("GET", "/v1/order-token", timeout_seconds, query=query)
        return decode_json(response, dict[str, str])["order_token"]

    def send_request(
        self,
        method: str,
        path: str,
        timeout_seconds: float,
        *,
        query: Mapping[str, object] | None = None,
        body: object = None,
        idempotency_key: str | None = None,
        is_idempotent: bool = False,
        order: OrderToken | None = None,
        output_path: Path | None = None,
    ) -> bytes:
        """Return the response body, or write it to `output_path`.

        A write that may have applied is repeated only with `idempotency_key` or `is_idempotent`.
        Without `order`, a write gets a new order token.
        """
        parameters = {key: value for key, value in (query or {}).items() if value is not None}
        target = self._base_path + path + (f"?{urlencode(parameters)}" if parameters else "")
        content = None if body is None else msgspec.json.encode(body)
        headers = self._headers | ({"Idempotency-Key": idempotency_key} if idempotency_key else {})
        is_write = method != "GET"
        is_repeatable = not is_write or is_idempotent or idempotency_key is not None
        may_be_applied = False
        order = order or OrderToken()
        failure: Exception
        for remaining_seconds in iterate_attempts(timeout_seconds):
            if is_write:
                try:
                    order_token = order.value or self._fetch_order_token(order, remaining_seconds)
                except (ApiError, UnavailableError) as error:
                    if not may_be_applied:
                        raise
                    failure = error
                    break
                order.value = order_token
                headers = headers | {"Order-Token": order_token}
                if order.first_value:
                    headers["First-Order-Token"] = order.first_value
            try:
                with self._pool.borrow_connection(remaining_seconds) as connection:
                    # The node may refuse a request, and close the connection, before it has the body.
                    with suppress(BrokenPipeError, ConnectionResetError):
                        connection.request(method, target, content, headers)
                    response = _receive_headers(connection)
                    if response.status == HTTPStatus.OK:
                        return _read_body(response, output_path)
                    failure = _decode_error(response.status, response.read())
            except ConnectError as error:
                failure = error
                continue
            except (OSError, http.client.HTTPException) as error:
                failure, may_be_applied = error, is_write
                if is_repeatable:
                    continue
                break
            if response.status in (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS):
                delay = response.getheader("Retry-After", "")
                time.sleep(min(int(delay) if delay.isdecimal() else 0, remaining_seconds))
            elif failure.code == "stale_order_token":
                if not order.is_renewable:
                    break
                order.value, order.first_value = None, order.first_value or order.value
            # The node gives this code to a write without a key only before it has changed anything.
            elif failure.code == "unavailable" and not is_repeatable:
                continue
            elif response.status >= HTTPStatus.INTERNAL_SERVER_ERROR:
                may_be_applied = is_write
                if response.status == HTTPStatus.INTERNAL_SERVER_ERROR or not is_repeatable:
                    break
            # Only these codes are the outcome of every attempt with this idempotency key.
            elif may_be_applied and failure.code not in ("rejected", "superseded"):
                break
            else:
                raise failure
        cause = f"{method} {self._url}{path} failed: {failure!r}"
        if not may_be_applied:
            raise UnavailableError(cause) from failure
        key_hint = "" if idempotency_key is None else f" with idempotency_key={idempotency_key!r}"
        message = f"{cause}. It may have been applied: repeat the call{key_hint}"
        raise OutcomeUnknownError(message, idempotency_key) from failure
