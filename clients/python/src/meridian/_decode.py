"""Converts the generated protobuf messages to the library's own types."""

from datetime import UTC, datetime, timedelta
from uuid import UUID

from meridian import _model as model
from meridian.v1 import ledger_pb2 as wire

_UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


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


def batch(reply: wire.Reply, count: int) -> list[wire.Reply]:
    """Returns the replies to a batch of `count` transfers, of which at least one is final."""
    replies = list(reply.batch.replies)
    if len(replies) != count or all(each.HasField("retry") for each in replies):
        raise model.NoAnswer(str(failure(reply)))
    return replies


def failure(reply: wire.Reply) -> model.MeridianError:
    """Returns the exception for a reply that is not of the expected kind."""
    problem = getattr(reply, reply.WhichOneof("kind") or "tag")
    if isinstance(problem, wire.Problem):
        return model.Refused(problem.reason, problem.message)
    return model.NoAnswer("the node sent a reply that this version cannot read")


def decision(message: wire.Decision) -> model.Decision:
    sent = message.transfer
    transfer = model.Transfer(
        id=UUID(bytes=sent.id), debit=sent.debit, credit=sent.credit, amount=sent.amount
    )
    settled = message.HasField("settled")
    return model.Decision(transfer, _settled(message.settled) if settled else _declined(message.declined))


def account(message: wire.Account) -> model.Account:
    status = model.AccountStatus(message.status)
    return model.Account(message.account, message.member, message.balance, message.overdraft_limit, status)


def feed_page(page: wire.FeedPage) -> model.FeedPage:
    return model.FeedPage(tuple(map(_posting, page.postings)), page.next, page.complete_through)


def statement_page(page: wire.StatementPage) -> model.StatementPage:
    opening_balance = page.opening_balance if page.HasField("opening_balance") else None
    return model.StatementPage(tuple(map(_posting, page.postings)), opening_balance)


def cutoff(message: wire.Cutoff) -> model.Cutoff:
    positions = {
        each.member: model.Position(int(each.balance), int(each.opening_balance), int(each.previous_balance))
        for each in message.positions
    }
    return model.Cutoff(message.cutoff, _time(message.asked_at_unix_ms), positions)


def _time(unix_ms: int) -> datetime:
    return _UNIX_EPOCH + timedelta(milliseconds=unix_ms)


def _settled(message: wire.Settled) -> model.Settled:
    return model.Settled(message.replayed, _time(message.time_unix_ms))


def _declined(message: wire.Declined) -> model.Declined:
    return model.Declined(model.DeclineReason(message.reason), message.replayed, _time(message.time_unix_ms))


def _posting(leg: wire.Posting) -> model.Posting:
    counterparty = None if leg.funding else leg.counterparty
    time = _time(leg.time_unix_ms)
    return model.Posting(
        UUID(bytes=leg.transfer), leg.account, counterparty, leg.amount, leg.balance, leg.cutoff, time
    )
