"""Tracks which ledger the caller is using, and whether a node has reported a newer one.

Each call, feed and stream keeps the `Ledger` that was current when it began. Accepting a new ledger creates a
new object, and leaves the old one marked as replaced. A call that began in one ledger is therefore never
retried in another, and no reply is accepted from a machine of the old ledger, even on a stream that was
already open.
"""

from collections.abc import Iterable
from contextlib import suppress
from datetime import datetime
from uuid import UUID

from meridian._doubts import Doubts
from meridian._model import LedgerChanged, Loss

LEDGER_HEADER = "meridian-ledger"
LOSS_HEADER = "meridian-loss"

Metadata = Iterable[tuple[str, str | bytes]]


class Ledger:
    def __init__(self, id: UUID | None) -> None:
        if not isinstance(id, UUID | None):
            raise TypeError(f"a ledger ID must be a UUID, not {id!r}")
        self.id = id  # None until the first node has answered.
        self._newest: UUID | None = None  # Set once this ledger is known to have been replaced.
        self._loss = ""  # The `meridian-loss` header that a node of the newest ledger sent.
        self.doubts = Doubts()

    def metadata(self) -> tuple[tuple[str, str], ...]:
        return ((LEDGER_HEADER, str(self.id)),) if self.id else ()

    def check(self) -> None:
        """Raises `LedgerChanged` if this ledger has been replaced."""
        if self.id and self._newest:
            raise LedgerChanged(self.id, self._newest, *_read_loss(self._loss))

    def check_is(self, decided_in: UUID) -> None:
        """Raises unless this is the ledger in which an act was decided on."""
        self.id = self.id or decided_in
        if decided_in < self.id:
            raise LedgerChanged(decided_in, self._newest or self.id, Loss.UNKNOWN, None)
        if decided_in > self.id:
            raise ValueError(f"ledger {decided_in} has not been accepted")

    def check_headers(self, metadata: Metadata | None) -> None:
        """Checks a stream's headers or trailers, and raises if they name another ledger."""
        fields = dict(tuple(metadata or ()))
        try:
            served = UUID(str(fields.get(LEDGER_HEADER)))
        except ValueError:
            return
        self._learn(served, str(fields.get(LOSS_HEADER, "")))
        if self.id and served < self.id:
            raise ConnectionError(f"it serves ledger {served}, which is older than {self.id}")
        self.check()

    def successor(self, id: UUID) -> "Ledger":
        """Returns the ledger to use after `id` is accepted, which is this one unless `id` is newer."""
        successor = Ledger(id)
        self._learn(id)
        if not self.id or id <= self.id:
            return self
        successor._learn(self._newest or id)
        return successor

    def _learn(self, served: UUID, loss: str = "") -> None:
        self.id = self.id or served
        if served > (self._newest or self.id):
            self._newest, self._loss = served, loss
        elif served == self._newest:
            self._loss = loss or self._loss


def _read_loss(text: str) -> tuple[Loss, datetime | None]:
    """Parses the `meridian-loss` header. A value that cannot be parsed means an unknown loss."""
    with suppress(ValueError):
        return (Loss.NOTHING, None) if text == "nothing" else (Loss.SINCE, datetime.fromisoformat(text))
    return Loss.UNKNOWN, None
