"""What a bank sends and gets back. Money is in whole minor units."""

from dataclasses import dataclass
from datetime import datetime
from enum import Enum
from uuid import UUID


@dataclass(frozen=True, slots=True, kw_only=True)
class Transfer:
    """Takes effect at most once, however often it is sent. Store the ID before you send it."""

    id: UUID
    debit: int
    credit: int
    amount: int

    def __post_init__(self) -> None:
        if not isinstance(self.id, UUID):
            raise TypeError(f"id must be a UUID, not {self.id!r}")
        for name, number in [("debit", self.debit), ("credit", self.credit), ("amount", self.amount)]:
            if type(number) is not int or not 0 <= number < 2**64:
                raise ValueError(f"{name} must be an unsigned whole number of 64 bits, not {number!r}")


class _Growing(Enum):
    """A value that is newer than this library reads as OTHER."""

    @classmethod
    def _missing_(cls, value: object) -> Enum:
        return cls["OTHER"]


class DeclineReason(_Growing):
    OTHER = 0
    INSUFFICIENT_FUNDS = 1
    UNKNOWN_ACCOUNT = 2
    ACCOUNT_BLOCKED = 3
    ACCOUNT_CLOSED = 4
    OVERFLOW = 5


@dataclass(frozen=True, slots=True)
class Settled:
    """Money moved. `replayed`: an earlier attempt had brought it about, perhaps one of this very call."""

    replayed: bool


@dataclass(frozen=True, slots=True)
class Declined:
    """Money did not move, and never will under this ID."""

    reason: DeclineReason
    replayed: bool


@dataclass(frozen=True, slots=True)
class Conflict:
    """The ID was used for another transfer. Nothing moved for this one."""


@dataclass(frozen=True, slots=True)
class Rejected:
    """Malformed (`invalid`), or not the caller's account (`forbidden`). The ID is not used up."""

    reason: str
    message: str


@dataclass(frozen=True, slots=True)
class Unknown:
    """Not final, and not a failure: the money may have moved, or may move yet. Send the same again."""

    message: str


Outcome = Settled | Declined | Conflict | Rejected | Unknown


@dataclass(frozen=True, slots=True)
class Decision:
    """What an ID was used for."""

    transfer: Transfer
    outcome: Settled | Declined


class AccountStatus(_Growing):
    OTHER = 0
    OPEN = 1
    BLOCKED = 2
    CLOSED = 3
    SUSPENDED = 4  # Its member is.


@dataclass(frozen=True, slots=True)
class Account:
    number: int
    member: int
    balance: int
    overdraft_limit: int
    status: AccountStatus


@dataclass(frozen=True, slots=True)
class Posting:
    """One leg of a settled transfer."""

    transfer: UUID
    account: int
    counterparty: int | None  # The other account. None for an operator's funding, which no lookup knows.
    amount: int  # Negative for a debit.
    balance: int  # The account's running balance, with this posting.
    cutoff: int  # The first cut-off that holds it, which may not have been taken yet.


@dataclass(frozen=True, slots=True)
class FeedPage:
    postings: tuple[Posting, ...]
    next: str  # The cursor. Store it in the same transaction as what you make of the postings.
    complete_through: int  # You now have every posting of this cut-off, and of those before it.


@dataclass(frozen=True, slots=True)
class StatementPage:
    postings: tuple[Posting, ...]  # Newest first.
    opening_balance: int | None  # On the last page: the balance before the statement's oldest posting.


@dataclass(frozen=True, slots=True)
class Position:
    """`balance` is `opening_balance` plus the member's postings up to the cut-off."""

    balance: int
    opening_balance: int


@dataclass(frozen=True, slots=True)
class Cutoff:
    """The books at one instant."""

    number: int
    asked_at: datetime
    positions: dict[int, Position]  # By member. A member is shown only its own, if it had an account.


class MeridianError(Exception):
    """A call has failed. A transfer raises only `LedgerChanged`: all else is an `Outcome`."""


class Loss(Enum):
    """Which of the transfers that the old ledger acknowledged may be missing from the new one."""

    NOTHING = "nothing"
    SINCE = "since"  # Those acknowledged at or after `resend_since`.
    UNKNOWN = "unknown"


class LedgerChanged(MeridianError):
    """The ledger has been recovered or restored. Every call raises this until `Client.accept_ledger(new)`.

    A transfer that raises it has no outcome yet: an earlier attempt may have settled, and have been kept.
    """

    def __init__(self, old: UUID, new: UUID, loss: Loss, resend_since: datetime | None) -> None:
        super().__init__(old, new, loss, resend_since)
        self.old, self.new, self.loss, self.resend_since = old, new, loss, resend_since

    def __str__(self) -> str:
        loss = {
            Loss.NOTHING: "no acknowledged transfer was lost",
            Loss.SINCE: f"transfers acknowledged since {self.resend_since} may be missing",
            Loss.UNKNOWN: "it is not known which acknowledged transfers are missing",
        }[self.loss]
        return f"ledger {self.old} has been recovered or restored as ledger {self.new}, and {loss}"


class NoAnswer(MeridianError):
    """The deadline has passed, or the client was closed. It is safe to ask again."""


class Refused(MeridianError):
    """The ledger's final answer. `reason` is stable, as in `forbidden` or `unknown_account`."""

    def __init__(self, reason: str, message: str) -> None:
        super().__init__(reason, message)
        self.reason, self.message = reason, message

    def __str__(self) -> str:
        return f"{self.reason}: {self.message}"
