"""Remembers the attempts at undecided transfers, steps and own changes that may still be waiting in a node.

An attempt counts from when it is sent, because another call with the same ID may be answered meanwhile.
"""

from collections.abc import Sequence
from typing import NamedTuple

from meridian._finality import Finality, finality
from meridian.v1 import ledger_pb2 as wire

Sent = wire.Transfer | wire.Payment
FollowUp = wire.Post | wire.Void | wire.Return
Intent = Sent | FollowUp | wire.OwnChange  # Everything that can have an effect.
Key = tuple[bytes, ...]  # What is decided once.


class Content(NamedTuple):
    debit: int | None  # Only a first step names one.
    request: bytes


class Doubts:
    def __init__(self) -> None:
        # For each key, how many attempts have each content.
        self._attempts: dict[Key, dict[Content, int]] = {}

    def open(self, call: wire.Call) -> None:
        for step in _steps_of(call):
            counts, content = self._attempts.setdefault(_key(step), {}), _content(step)
            counts[content] = counts.get(content, 0) + 1

    def close(self, call: wire.Call, reply: wire.Reply) -> None:
        """Takes a node's reply to one attempt."""
        steps = _steps_of(call)
        replies = reply.batch.replies if reply.HasField("batch") else [reply] * len(steps)
        for step, answer in zip(steps, replies, strict=False):
            counts, content = self._attempts.get(_key(step), {}), _content(step)
            match finality(answer):
                case Finality.STORED:
                    counts.clear()
                # A node of an earlier release also says `forbidden` of a debit account that is not open.
                case Finality.NEVER_VALID if content.debit is None or answer.HasField("invalid"):
                    counts.pop(content, None)
                case Finality.NEVER_VALID | Finality.MAY_CHANGE | Finality.NOT_TAKEN:
                    if (count := counts.pop(content, 0)) > 1:
                        counts[content] = count - 1
                case Finality.IN_DOUBT:
                    pass
            if not counts:
                self._attempts.pop(_key(step), None)

    def rivals(self, step: Intent) -> list[Content]:
        """Returns what the unanswered attempts at this step ask for."""
        return list(self._attempts.get(_key(step), ()))


def _key(step: Intent) -> Key:
    if isinstance(step, wire.OwnChange):
        return b"own", step.SerializeToString()
    if isinstance(step, wire.Return):
        return step.id, step.return_id
    # A post and a void are rivals for one step.
    return (step.id,) if isinstance(step, Sent) else (step.id, b"ending")


def _content(step: Intent) -> Content:
    request = step.DESCRIPTOR.name.encode() + step.SerializeToString()
    return Content(step.debit if isinstance(step, Sent) else None, request)


def _steps_of(call: wire.Call) -> Sequence[Intent]:
    kind = call.WhichOneof("kind")
    if kind in ("post", "void_hold", "return_transfer", "own_change"):
        return [getattr(call, kind)]
    return transfers_of(call)


def transfers_of(call: wire.Call) -> Sequence[Sent]:
    match call.WhichOneof("kind"):
        case "transfer":
            return [call.transfer]
        case "payment":
            return [call.payment]
        case "payment_batch":
            return call.payment_batch.payments
    return call.batch.transfers
