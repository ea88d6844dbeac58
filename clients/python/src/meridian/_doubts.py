"""Remembers the attempts at undecided transfers that may still be waiting in a node.

An attempt counts from when it is sent, because another call with the same ID may be answered meanwhile.
"""

from collections.abc import Sequence

from meridian.v1 import ledger_pb2 as wire


class Doubts:
    def __init__(self) -> None:
        self._debits: dict[bytes, dict[int, int]] = {}  # For each ID, how many attempts debit each account.

    def open(self, call: wire.Call) -> None:
        for transfer in _transfers(call):
            counts = self._debits.setdefault(transfer.id, {})
            counts[transfer.debit] = counts.get(transfer.debit, 0) + 1

    def close(self, call: wire.Call, reply: wire.Reply) -> None:
        """Takes a node's reply to one attempt."""
        transfers = _transfers(call)
        replies = reply.batch.replies if reply.HasField("batch") else [reply] * len(transfers)
        for transfer, answer in zip(transfers, replies, strict=False):
            counts = self._debits.get(transfer.id, {})
            if answer.WhichOneof("kind") in ("settled", "declined", "conflict"):
                counts.clear()
            elif answer.retry.reason != wire.Retry.REASON_OUTCOME_UNKNOWN and transfer.debit in counts:
                counts[transfer.debit] -= 1
                if not counts[transfer.debit]:
                    del counts[transfer.debit]
            if not counts:
                self._debits.pop(transfer.id, None)

    def debits(self, id: bytes) -> list[int]:
        """Returns the accounts that an unanswered attempt with this ID could still debit."""
        return list(self._debits.get(id, ()))


def _transfers(call: wire.Call) -> Sequence[wire.Transfer]:
    return [call.transfer] if call.HasField("transfer") else call.batch.transfers
