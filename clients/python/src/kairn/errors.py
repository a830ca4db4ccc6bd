"""The exceptions of this package. Each one's type tells the caller what to do next."""


class KairnError(Exception):
    """The base class."""


class ApiError(KairnError):
    """The node refused the request, which changed nothing. `code` is the API's keyword."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class AuthenticationError(ApiError):
    """The token is not the node's."""


class NotFoundError(ApiError):
    """The member has no such trade, or no batch closed on that date."""


class RejectedError(ApiError):
    """The network rejected the command, for example for an insufficient balance."""


class NotActiveError(ApiError):
    """The node is a standby, or another has taken over. Repeat the call at the active node."""


class CursorAbandonedError(ApiError):
    """A restore of the network abandoned events that the caller has read.

    Reverse each page whose `next_cursor` is above `resume_cursor`, and continue from the last
    cursor that remains. Those pages include every settlement after `settled_batch`. Both are 0 if
    the node cannot tell what survived.
    """

    resume_cursor: int = 0
    settled_batch: int = 0


class UnavailableError(KairnError):
    """The node gave no answer within the timeout. The call changed nothing."""


class OutcomeUnknownError(KairnError):
    """The call may have been applied, or may still be. Repeat it with the same arguments.

    `idempotency_key` is the key to pass for a command, and None for other calls.
    """

    def __init__(self, message: str, idempotency_key: str | None = None) -> None:
        super().__init__(message)
        self.idempotency_key = idempotency_key


class SettlementTimeoutError(KairnError):
    """The trade is still pending. It remains valid, and can settle later."""


class VerificationError(KairnError):
    """`kairn verify` did not accept the statement."""


class TradeCancelledError(KairnError):
    """The trade was cancelled, so it will never settle."""
