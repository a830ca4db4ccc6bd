"""Sends requests, retries them, and turns failures into this package's exceptions."""

import ipaddress
import random
import ssl
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import httpx
import msgspec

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


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _decode_error(response: httpx.Response) -> ApiError:
    try:
        body = decode_json(response.content, _ErrorBody)
    except msgspec.DecodeError:
        return ApiError(f"http_{response.status_code}", response.text[:200])
    error = ERROR_TYPES.get(body.code, ApiError)(body.code, body.message)
    if isinstance(error, CursorAbandonedError) and body.resume:
        error.resume_cursor, error.settled_batch = body.resume.cursor, body.resume.settled_batch
    return error


class Transport:
    def __init__(self, url: str, token: str, ssl_context: ssl.SSLContext | None) -> None:
        base_url = httpx.URL(url)
        if not (
            base_url.scheme == "https" or base_url.scheme == "http" and _is_loopback(base_url.host)
        ):
            raise ValueError(f"url must use https, or http with a loopback address: {url!r}")
        if not (token.isascii() and token.isprintable() and token and " " not in token):
            raise ValueError("token must be printable ASCII without spaces")
        # A proxy from the environment would receive the token, so the environment is ignored.
        self._client = httpx.Client(
            base_url=base_url,
            headers={"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
            verify=ssl_context or True,
            trust_env=False,
        )

    def close(self) -> None:
        self._client.close()

    def send_request(
        self,
        method: str,
        path: str,
        timeout_seconds: float,
        *,
        query: Mapping[str, object] | None = None,
        body: object = None,
        idempotency_key: str | None = None,
    ) -> bytes:
        """Return the response body. The request must be idempotent, because it is repeated."""
        parameters = {key: str(value) for key, value in (query or {}).items() if value is not None}
        content = None if body is None else msgspec.json.encode(body)
        headers = {} if idempotency_key is None else {"Idempotency-Key": idempotency_key}
        is_write = method != "GET"
        may_be_applied = False
        failure: Exception
        for remaining_seconds in iterate_attempts(timeout_seconds):
            try:
                response = self._client.request(
                    method,
                    path,
                    params=parameters,
                    content=content,
                    headers=headers,
                    timeout=remaining_seconds,
                )
            except (httpx.ConnectError, httpx.ConnectTimeout) as error:
                failure = error
                continue
            except httpx.TransportError as error:
                failure, may_be_applied = error, is_write
                continue
            if response.is_success:
                return response.content
            failure = _decode_error(response)
            if response.status_code == httpx.codes.REQUEST_TIMEOUT:
                continue
            if response.is_server_error:
                may_be_applied = is_write
                if response.status_code == httpx.codes.INTERNAL_SERVER_ERROR:
                    break
            # A rejection is the stored outcome of this idempotency key. Any other refusal says
            # nothing about an earlier attempt.
            elif may_be_applied and not isinstance(failure, RejectedError):
                break
            else:
                raise failure
        cause = f"{method} {self._client.base_url.join(path)} failed: {failure!r}"
        if not may_be_applied:
            raise UnavailableError(cause) from failure
        key_hint = "" if idempotency_key is None else f" with idempotency_key={idempotency_key!r}"
        message = f"{cause}. It may have been applied: repeat the call{key_hint}"
        raise OutcomeUnknownError(message, idempotency_key) from failure
