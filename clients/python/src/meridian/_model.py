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
            check_number(name, number)


def check_number(name: str, number: int, bits: int = 64) -> None:
    if type(number) is not int or not 0 <= number < 2**bits:
        raise ValueError(f"{name} must be an unsigned whole number of {bits} bits, not {number!r}")


@dataclass(frozen=True, slots=True, kw_only=True)
class Leg:
    """A further credit from a payment's debit account, such as a fee."""

    credit: int
    amount: int

    def __post_init__(self) -> None:
        check_number("credit", self.credit)
        check_number("amount", self.amount)


@dataclass(frozen=True, slots=True, kw_only=True)
class Payment:
    """A transfer with more terms. The two share one space of IDs."""

    transfer: Transfer
    reference: str = ""  # Up to 35 printable ASCII characters, which both parties see for ever.
    deadline: datetime | None = None  # It is declined from this time on, and a hold expires no later.
    hold_seconds: int | None = None  # Holds the funds until the payee posts or voids them.
    linked: tuple[Leg, ...] = ()  # Up to three. All the legs settle together, or none does.

    def __post_init__(self) -> None:
        check_number("hold_seconds", 0 if self.hold_seconds is None else self.hold_seconds, 32)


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
    DEADLINE_PASSED = 6
    TOO_MANY_HOLDS = 7
    DEBITS_STOPPED = 8
    CAP_EXCEEDED = 9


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

    The cause can pass if the reason is `debit_not_open`, `batch_stopped`, `unknown_transfer`
    or `not_settled`. An attempt from before a restart would then take effect, so keep the ID, or `return_id`.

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
class Held:
    """The funds are held until the payee posts or voids them, or until they expire."""

    replayed: bool
    time: datetime
    expires: datetime


@dataclass(frozen=True, slots=True)
class Voided:
    """The payee has ended the hold, and its funds are released."""

    replayed: bool
    time: datetime


@dataclass(frozen=True, slots=True)
class Expired:
    """The hold ran out before it was posted, and its funds are released."""

    time: datetime


PaymentOutcome = Outcome | Held | Voided | Expired


class StepKind(_OpenEnum):
    OTHER = 0
    PAY = 1
    HOLD = 2
    POST = 3
    VOID = 4
    EXPIRE = 5
    RETURN = 6


@dataclass(frozen=True, slots=True)
class Step:
    kind: StepKind
    outcome: PaymentOutcome
    amount: int  # On the first leg.
    return_id: UUID | None
    code: str


@dataclass(frozen=True, slots=True)
class Decision:
    """A transfer with its final outcome.

    A hold has the outcome and the amount of its post. Without one it is `Held`, and `steps` says
    whether it has ended.
    """

    transfer: Transfer
    outcome: Settled | Declined | Held
    # A plain transfer that has no return has none of these.
    payment: Payment | None = None
    steps: tuple[Step, ...] = ()
    returned: int = 0  # The sum of the settled returns.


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
    held: int = 0  # The sum of its open holds, which is still part of `balance`.
    available: int = 0  # `balance` + `overdraft_limit` - `held`.
    block_revision: int = 0  # It is odd while its member blocks it.


@dataclass(frozen=True, slots=True)
class Posting:
    """One side of a settled leg. Its key is (`transfer`, `step`, `leg`, `account`)."""

    transfer: UUID
    account: int
    counterparty: int | None  # The other account. None for a funding, whose ID cannot be looked up.
    amount: int  # Negative for a debit.
    balance: int  # The account's balance after this posting.
    cutoff: int  # The first cut-off that includes this posting, which may not have been taken yet.
    time: datetime  # The settlement time, in UTC. It is never before that of the account's previous posting.
    step: int = 0  # 0 for a payment, 1 for a post, and from 2 for a return.
    leg: int = 0  # From 1 for the linked legs.
    reference: str = ""
    return_id: UUID | None = None
    code: str = ""
    by_operator: bool = False  # An operator made the payment in a member's name. Only a feed says so.


class HoldEvent(_OpenEnum):
    OTHER = 0
    HELD = 1
    VOIDED = 2
    EXPIRED = 3
    DECLINED = 4  # The post was declined, which has released the funds.


@dataclass(frozen=True, slots=True)
class Notice:
    """Tells the payer and the payee that a hold has opened, or has ended without a posting."""

    event: HoldEvent
    transfer: Transfer  # The hold's first leg.
    account: int  # Your own side of it.
    total: int  # The sum of all the legs.
    reference: str
    time: datetime
    cutoff: int
    expires: datetime | None
    code: str
    reason: DeclineReason | None
    by_operator: bool = False  # An operator took the step in a member's name.


@dataclass(frozen=True, slots=True)
class FeedPage:
    postings: tuple[Posting, ...]
    next: str  # The next cursor. Store it in the same transaction as the effects of these postings.
    complete_through: int  # You now have every posting up to and including this cut-off.
    notices: tuple[Notice, ...] = ()  # Read these before the postings.


@dataclass(frozen=True, slots=True)
class StatementPage:
    postings: tuple[Posting, ...]  # Newest first.
    opening_balance: int | None  # On the last page: the balance before the statement's oldest posting.
    is_final: bool = False  # The statement's end has passed, so it will never have more postings.


@dataclass(frozen=True, slots=True)
class Totals:
    """What a member has paid and received since the cut-off before. Each leg counts by itself."""

    net: int
    debits: int
    credits: int
    debit_count: int
    credit_count: int
    issued: int  # Its fundings less its withdrawals, which are in none of the fields above.
    held: int
    is_partial: bool  # The period began before the ledger had payments, and that part is not counted.


@dataclass(frozen=True, slots=True)
class Position:
    """`balance` is `opening_balance` plus the member's postings up to the cut-off."""

    balance: int
    opening_balance: int
    previous_balance: int  # `balance` in the cut-off before, or 0 if the member had no position there.
    totals: Totals | None = None


@dataclass(frozen=True, slots=True)
class Cap:
    """A member's net debit cap, and what is left of it."""

    limit: int
    headroom: int  # A lower cap or a withdrawal can make it negative.
    warn_below: int
    low: bool  # Whether `headroom` is less than `warn_below`.


class MemberStatus(_OpenEnum):
    OTHER = 0
    ACTIVE = 1
    DEBITS_STOPPED = 2  # Its new payments, holds and returns are declined. It can still receive.
    SUSPENDED = 3


@dataclass(frozen=True, slots=True)
class LivePosition:
    """A member's status and the sums over its accounts, at one instant."""

    balance: int
    opening_balance: int
    held: int
    overdraft_limit: int
    available: int
    time: datetime
    status: MemberStatus = MemberStatus.ACTIVE
    cap: Cap | None = None

    @property
    def net_debit(self) -> int:
        """What it has paid out or held, less what it has received or been funded with."""
        return self.opening_balance + self.held - self.balance


@dataclass(frozen=True, slots=True)
class AccountsPage:
    accounts: tuple[Account, ...]
    quota: int  # How many accounts the member may open by itself, for all time.
    quota_used: int


class HoldSide(Enum):
    PAYER = "payer"  # The holds on the member's funds.
    PAYEE = "payee"  # The holds that would credit it, with any leg.


@dataclass(frozen=True, slots=True)
class OpenHold:
    transfer: UUID
    account: int  # The member's own.
    amount: int  # The sum of the legs that would debit or credit that account.


@dataclass(frozen=True, slots=True)
class Decline:
    transfer: Transfer  # The step's first leg. For a return, `debit` is the original's payee.
    step: int
    total: int
    reference: str
    reason: DeclineReason
    time: datetime


@dataclass(frozen=True, slots=True)
class DeclinesPage:
    declines: tuple[Decline, ...]  # Oldest first.
    listed_after: datetime  # The ledger lists no decline up to this time.
    is_final: bool  # The end of the period has passed.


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


class NotAtStandby(MeridianError):
    """The block is in force with this `revision`, but a promotion could lose it. Repeat the call."""

    def __init__(self, revision: int) -> None:
        super().__init__(revision)
        self.revision = revision

    def __str__(self) -> str:
        return "the block is in force, but not yet saved at the standby"


class Refused(MeridianError):
    """The ledger refused the call, and that is final. `reason` is a stable code, such as `forbidden`."""

    def __init__(self, reason: str, message: str) -> None:
        super().__init__(reason, message)
        self.reason, self.message = reason, message

    def __str__(self) -> str:
        return f"{self.reason}: {self.message}"
