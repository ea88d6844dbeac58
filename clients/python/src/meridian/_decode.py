"""Converts the generated protobuf messages to the library's own types."""

from datetime import UTC, datetime, timedelta
from functools import lru_cache
from uuid import UUID

from meridian import _model as model
from meridian._finality import is_paused, must_retry
from meridian.v1 import ledger_pb2 as wire

UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_UNIX_MS_MAX = 253_402_300_799_999


def outcome(reply: wire.Reply) -> model.Outcome:
    match reply.WhichOneof("kind"):
        case "settled":
            return _settled(reply.settled)
        case "declined":
            return _declined(reply.declined)
        case "conflict":
            return model.Conflict()
        case "invalid" | "forbidden" as kind:
            return model.Rejected(getattr(reply, kind).reason, getattr(reply, kind).message)
    return model.Unknown(str(failure(reply)))


def payment_outcome(reply: wire.Reply) -> model.PaymentOutcome:
    match reply.WhichOneof("kind"):
        case "held":
            return _held(reply.held)
        case "voided":
            return model.Voided(reply.voided.replayed, _time(reply.voided.time_unix_ms))
        case "expired":
            return model.Expired(_time(reply.expired.time_unix_ms))
    return outcome(reply)


def batch(reply: wire.Reply, count: int) -> list[wire.Reply]:
    """Returns the replies to a batch of `count` transfers, of which at least one is final or paused."""
    replies = [reply] * count if is_paused(reply) else list(reply.batch.replies)
    if len(replies) != count or all(map(must_retry, replies)):
        raise model.NoAnswer(str(failure(reply)))
    return replies


def failure(reply: wire.Reply) -> model.MeridianError:
    """Returns the exception for a reply that is not of the expected kind."""
    problem = getattr(reply, reply.WhichOneof("kind") or "tag")
    if isinstance(problem, wire.Problem):
        return model.Refused(problem.reason, problem.message)
    return model.NoAnswer("the node sent a reply that this version cannot read")


def decision(message: wire.Decision) -> model.Decision:
    first: model.Settled | model.Declined | model.Held
    match message.WhichOneof("outcome"):
        case "settled":
            first = _settled(message.settled)
        case "declined":
            first = _declined(message.declined)
        case "held":
            first = _held(message.held)
        case _:
            raise failure(wire.Reply())
    payment = _payment(message.payment) if message.HasField("payment") else None
    steps = tuple(map(_step, message.steps))
    return model.Decision(_transfer(message.transfer), first, payment, steps, message.returned)


def account(it: wire.Account) -> model.Account:
    status = model.AccountStatus(it.status)
    return model.Account(
        it.account,
        it.member,
        it.balance,
        it.overdraft_limit,
        status,
        it.held,
        it.available,
        it.block_revision,
    )


def accounts_page(page: wire.AccountList) -> model.AccountsPage:
    return model.AccountsPage(tuple(map(account, page.accounts)), page.quota, page.quota_used)


def feed_page(page: wire.FeedPage) -> model.FeedPage:
    postings, notices = tuple(map(_posting, page.postings)), tuple(map(_notice, page.notices))
    return model.FeedPage(postings, page.next, page.complete_through, notices)


def statement_page(page: wire.StatementPage) -> model.StatementPage:
    opening_balance = page.opening_balance if page.HasField("opening_balance") else None
    return model.StatementPage(tuple(map(_posting, page.postings)), opening_balance, page.is_final)


def open_hold(it: wire.OpenHold) -> model.OpenHold:
    return model.OpenHold(UUID(bytes=it.transfer), it.account, it.amount)


def declines_page(page: wire.DeclineList) -> model.DeclinesPage:
    declines = tuple(map(_decline, page.declines))
    return model.DeclinesPage(declines, _time(page.listed_after_unix_ms), page.is_final)


def live_position(it: wire.LivePosition) -> model.LivePosition:
    return model.LivePosition(
        int(it.balance),
        int(it.opening_balance),
        int(it.held),
        int(it.overdraft_limit),
        int(it.available),
        _time(it.time_unix_ms),
        model.MemberStatus(it.status),
        _cap(it.cap) if it.HasField("cap") else None,
    )


def _cap(it: wire.CapUse) -> model.Cap:
    return model.Cap(it.cap, int(it.headroom), it.warn_below, it.low)


def cutoff(message: wire.Cutoff) -> model.Cutoff:
    positions = {each.member: _position(each, message.totals_partial) for each in message.positions}
    return model.Cutoff(message.cutoff, _time(message.asked_at_unix_ms), positions)


def _position(position: wire.Position, is_partial: bool) -> model.Position:
    it, totals = position.totals, None
    if position.HasField("totals"):
        net, debits, credits, issued, held = map(int, (it.net, it.debits, it.credits, it.issued, it.held))
        totals = model.Totals(net, debits, credits, it.debit_count, it.credit_count, issued, held, is_partial)
    return model.Position(
        int(position.balance), int(position.opening_balance), int(position.previous_balance), totals
    )


def _transfer(it: wire.Transfer | wire.Payment) -> model.Transfer:
    return model.Transfer(id=UUID(bytes=it.id), debit=it.debit, credit=it.credit, amount=it.amount)


def _payment(it: wire.Payment) -> model.Payment:
    return model.Payment(
        transfer=_transfer(it),
        reference=it.reference,
        deadline=_time(it.deadline_unix_ms) if it.HasField("deadline_unix_ms") else None,
        hold_seconds=it.hold_seconds if it.HasField("hold_seconds") else None,
        linked=tuple(model.Leg(credit=leg.credit, amount=leg.amount) for leg in it.linked),
    )


def _step(it: wire.Step) -> model.Step:
    amount = getattr(getattr(it.result, it.result.WhichOneof("kind") or "tag"), "amount", 0)
    kind = model.StepKind(it.kind)
    return model.Step(kind, payment_outcome(it.result), amount, _optional_id(it.return_id), it.code)


def _notice(it: wire.Notice) -> model.Notice:
    return model.Notice(
        model.HoldEvent(it.event),
        _transfer(it.transfer),
        it.account,
        it.total,
        it.reference,
        _time(it.time_unix_ms),
        it.cutoff,
        _time(it.expires_unix_ms) if it.event == wire.Notice.EVENT_HELD else None,
        it.code,
        model.DeclineReason(it.reason) if it.event == wire.Notice.EVENT_DECLINED else None,
        it.by_operator,
    )


def _decline(it: wire.Decline) -> model.Decline:
    reason, time = model.DeclineReason(it.reason), _time(it.time_unix_ms)
    return model.Decline(_transfer(it.transfer), it.step, it.total, it.reference, reason, time)


def _held(it: wire.Held) -> model.Held:
    return model.Held(it.replayed, _time(it.time_unix_ms), _time(it.expires_unix_ms))


def _optional_id(id: bytes) -> UUID | None:
    return UUID(bytes=id) if id else None


def _time(unix_ms: int) -> datetime:
    """Another member may choose a deadline that no `datetime` can hold."""
    return UNIX_EPOCH + timedelta(milliseconds=min(unix_ms, _UNIX_MS_MAX))


def _settled(message: wire.Settled) -> model.Settled:
    return _settled_at(message.replayed, message.time_unix_ms)


@lru_cache(maxsize=64)
def _settled_at(replayed: bool, unix_ms: int) -> model.Settled:
    """Most transfers of a batch settle in the same millisecond, and can share one outcome."""
    return model.Settled(replayed, _time(unix_ms))


def _declined(message: wire.Declined) -> model.Declined:
    return model.Declined(model.DeclineReason(message.reason), message.replayed, _time(message.time_unix_ms))


def _posting(leg: wire.Posting) -> model.Posting:
    return model.Posting(
        UUID(bytes=leg.transfer),
        leg.account,
        None if leg.funding else leg.counterparty,
        leg.amount,
        leg.balance,
        leg.cutoff,
        _time(leg.time_unix_ms),
        leg.detail.step,
        leg.detail.leg,
        leg.detail.reference,
        _optional_id(leg.detail.return_id),
        leg.detail.code,
        leg.by_operator,
    )
