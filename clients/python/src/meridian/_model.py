"""The requests, results and errors of the client. Amounts are in whole minor units."""

import secrets
import time
from dataclasses import dataclass
from datetime import datetime
from enum import Enum
from uuid import UUID


def new_id() -> UUID:
    """Makes a time-ordered ID (UUIDv7), which costs a node the same however long the ledger's history is."""
    stamp = time.time_ns() // 1_000_000
    return UUID(int=stamp << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62))


@dataclass(frozen=True, slots=True, kw_only=True)
class Transfer:
    """A request to move money. It takes effect at most once, however often it is sent.

    `id` is the idempotency key. Store it before you send the transfer.
    """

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


class _OpenEnum(Enum):
    """An enum that a newer server may extend. A value that this library does not know becomes OTHER."""

    @classmethod
    def _missing_(cls, value: object) -> Enum:
        return cls["OTHER"]


class DeclineReason(_OpenEnum):
    OTHER = 0
    INSUFFICIENT_FUNDS = 1
    UNKNOWN_ACCOUNT = 2
    ACCOUNT_BLOCKED = 3
    ACCOUNT_CLOSED = 4
    OVERFLOW = 5


@dataclass(frozen=True, slots=True)
class Settled:
    """The money has moved.

    `replayed` is true if the ID had already been decided and this is the stored outcome. That can also happen
    within one call, when the client retries after a lost reply.
    """

    replayed: bool
    time: datetime  # The settlement time, in UTC. A replay, a lookup and both postings show the same one.


@dataclass(frozen=True, slots=True)
class Declined:
    """The money has not moved, and never will under this ID."""

    reason: DeclineReason
    replayed: bool
    time: datetime  # When it was declined, in UTC.


@dataclass(frozen=True, slots=True)
class Conflict:
    """The ID has already been used for a different transfer. This call moved no money."""


@dataclass(frozen=True, slots=True)
class Rejected:
    """The transfer is malformed (`invalid`), or the debit account is not the caller's (`forbidden`).

    With the reason `batch_stopped`, an earlier transfer of its ordered batch debits an unopened account.

    This call did not use up the ID. If an earlier attempt by this client could still settle, the outcome is
    `Unknown` instead. Keep the ID when you correct the transfer.
    """

    reason: str
    message: str


@dataclass(frozen=True, slots=True)
class Unknown:
    """There is no final answer yet: the money may have moved, or may still move. Send the transfer again."""

    message: str


Outcome = Settled | Declined | Conflict | Rejected | Unknown


@dataclass(frozen=True, slots=True)
class Decision:
    """A transfer with its final outcome."""

    transfer: Transfer
    outcome: Settled | Declined


class AccountStatus(_OpenEnum):
    OTHER = 0
    OPEN = 1
    BLOCKED = 2
    CLOSED = 3
    SUSPENDED = 4  # The account's member is suspended, so the account behaves as if it were blocked.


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
    counterparty: int | None  # The other account. None for a funding, whose ID cannot be looked up.
    amount: int  # Negative for a debit.
    balance: int  # The account's balance after this posting.
    cutoff: int  # The first cut-off that includes this posting, which may not have been taken yet.
    time: datetime  # The settlement time, in UTC. It is never before that of the account's previous posting.


@dataclass(frozen=True, slots=True)
class FeedPage:
    postings: tuple[Posting, ...]
    next: str  # The next cursor. Store it in the same transaction as the effects of these postings.
    complete_through: int  # You now have every posting up to and including this cut-off.


@dataclass(frozen=True, slots=True)
class StatementPage:
    postings: tuple[Posting, ...]  # Newest first.
    opening_balance: int | None  # On the last page: the balance before the statement's oldest posting.


@dataclass(frozen=True, slots=True)
class Position:
    """`balance` is `opening_balance` plus the member's postings up to the cut-off."""

    balance: int
    opening_balance: int
    previous_balance: int  # `balance` in the cut-off before, or 0 if the member had no position there.


@dataclass(frozen=True, slots=True)
class Cutoff:
    """The members' positions at one instant."""

    number: int
    asked_at: datetime
    positions: dict[int, Position]  # By member. A member is shown only its own, if it had an account.


class MeridianError(Exception):
    """The reason why a call failed.

    A transfer raises only `LedgerChanged`, and reports everything else as an `Outcome`.
    """


class FirstContact(Enum):
    """Stands for the ledger ID in a program that has never reached the ledger, and so has none stored."""

    FIRST_CONTACT = "first contact"


FIRST_CONTACT = FirstContact.FIRST_CONTACT


class Loss(Enum):
    """Which of the transfers that the old ledger acknowledged may be missing from the new one."""

    NOTHING = "nothing"
    SINCE = "since"  # Those whose settlement time is at or after `resend_since`.
    UNKNOWN = "unknown"


class LedgerChanged(MeridianError):
    """The ledger has been recovered or restored. Every call raises this until `Client.accept_ledger(new)`.

    A transfer that raises it has no outcome yet: an earlier attempt may have settled in the old ledger, and
    the new ledger may have kept it.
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
    """The timeout passed, or the client was closed. It is safe to repeat the call."""


class Refused(MeridianError):
    """The ledger refused the call, and that is final. `reason` is a stable code, such as `forbidden`."""

    def __init__(self, reason: str, message: str) -> None:
        super().__init__(reason, message)
        self.reason, self.message = reason, message

    def __str__(self) -> str:
        return f"{self.reason}: {self.message}"
