"""Remembers the attempts at undecided transfers that may still be waiting in a node.

An attempt counts from when it is sent, because another call with the same ID may be answered meanwhile.
"""

from collections.abc import Sequence

from meridian.v1 import ledger_pb2 as wire

Content = tuple[int, int, int]  # The debit account, the credit account and the amount.


class Doubts:
    def __init__(self) -> None:
        # For each ID, how many attempts have each content.
        self._attempts: dict[bytes, dict[Content, int]] = {}

    def open(self, call: wire.Call) -> None:
        for transfer in _transfers(call):
            counts, content = self._attempts.setdefault(transfer.id, {}), _content(transfer)
            counts[content] = counts.get(content, 0) + 1

    def close(self, call: wire.Call, reply: wire.Reply) -> None:
        """Takes a node's reply to one attempt."""
        transfers = _transfers(call)
        replies = reply.batch.replies if reply.HasField("batch") else [reply] * len(transfers)
        for transfer, answer in zip(transfers, replies, strict=False):
            counts, content = self._attempts.get(transfer.id, {}), _content(transfer)
            if answer.WhichOneof("kind") in ("settled", "declined", "conflict"):
                counts.clear()
            elif answer.HasField("invalid"):
                counts.pop(content, None)  # Every attempt with this content is as malformed.
            elif answer.retry.reason != wire.Retry.REASON_OUTCOME_UNKNOWN and content in counts:
                counts[content] -= 1
                if not counts[content]:
                    del counts[content]
            if not counts:
                self._attempts.pop(transfer.id, None)

    def debits(self, id: bytes) -> list[int]:
        """Returns the accounts that an unanswered attempt with this ID could still debit."""
        return [debit for debit, _, _ in self._attempts.get(id, ())]


def _content(transfer: wire.Transfer) -> Content:
    return transfer.debit, transfer.credit, transfer.amount


def _transfers(call: wire.Call) -> Sequence[wire.Transfer]:
    return [call.transfer] if call.HasField("transfer") else call.batch.transfers
