"""Remembers the attempts at undecided transfers that may still be waiting in a node.

An attempt counts from when it is sent, because another call with the same ID may be answered meanwhile.
"""

from collections.abc import Sequence

from meridian.v1 import ledger_pb2 as wire

Sent = wire.Transfer | wire.Payment
Content = tuple[int, bytes]  # The debit account, and the whole request.


class Doubts:
    def __init__(self) -> None:
        # For each ID, how many attempts have each content.
        self._attempts: dict[bytes, dict[Content, int]] = {}

    def open(self, call: wire.Call) -> None:
        for transfer in transfers_of(call):
            counts, content = self._attempts.setdefault(transfer.id, {}), _content(transfer)
            counts[content] = counts.get(content, 0) + 1

    def close(self, call: wire.Call, reply: wire.Reply) -> None:
        """Takes a node's reply to one attempt."""
        transfers = transfers_of(call)
        replies = reply.batch.replies if reply.HasField("batch") else [reply] * len(transfers)
        for transfer, answer in zip(transfers, replies, strict=False):
            if answer.WhichOneof("kind") in ("settled", "declined", "held", "conflict"):
                self._attempts.pop(transfer.id, None)
                continue
            counts, content = self._attempts.get(transfer.id, {}), _content(transfer)
            if answer.HasField("invalid") and answer.invalid.reason != "not_enabled":
                counts.pop(content, None)  # Every attempt with this content is as malformed.
            elif answer.retry.reason != wire.Retry.REASON_OUTCOME_UNKNOWN and content in counts:
                counts[content] -= 1
                if not counts[content]:
                    del counts[content]
            if not counts:
                self._attempts.pop(transfer.id, None)

    def debits(self, id: bytes) -> list[int]:
        """Returns the accounts that an unanswered attempt with this ID could still debit."""
        return [debit for debit, _ in self._attempts.get(id, ())]


def _content(transfer: Sent) -> Content:
    return transfer.debit, transfer.SerializeToString()


def transfers_of(call: wire.Call) -> Sequence[Sent]:
    match call.WhichOneof("kind"):
        case "transfer":
            return [call.transfer]
        case "payment":
            return [call.payment]
        case "payment_batch":
            return call.payment_batch.payments
    return call.batch.transfers
