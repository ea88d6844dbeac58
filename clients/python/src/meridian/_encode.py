"""Converts the library's own types to the generated protobuf messages."""

from datetime import datetime, timedelta

from meridian import _model as model
from meridian._decode import UNIX_EPOCH
from meridian.v1 import ledger_pb2 as wire


def transfer(it: model.Transfer) -> wire.Transfer:
    return wire.Transfer(id=it.id.bytes, debit=it.debit, credit=it.credit, amount=it.amount)


def payment(it: model.Payment) -> wire.Payment:
    first = it.transfer
    return wire.Payment(
        id=first.id.bytes,
        debit=first.debit,
        credit=first.credit,
        amount=first.amount,
        reference=it.reference,
        deadline_unix_ms=unix_ms(it.deadline),
        hold_seconds=it.hold_seconds,
        linked=[wire.Leg(debit=first.debit, credit=leg.credit, amount=leg.amount) for leg in it.linked],
    )


def unix_ms(time: datetime | None) -> int | None:
    """Rounds up, so that a bound divides the ledger's whole milliseconds where `time` does."""
    if time is None:
        return None
    if time.utcoffset() is None:
        raise ValueError(f"{time} has no time zone")
    return max(0, -((UNIX_EPOCH - time) // timedelta(milliseconds=1)))
