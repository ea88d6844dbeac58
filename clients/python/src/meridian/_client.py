"""The calls that a member can make."""

import asyncio
import copy
from collections import deque
from collections.abc import AsyncGenerator, Iterable, Sequence
from os import PathLike
from pathlib import Path
from typing import Self
from uuid import UUID

import grpc

from meridian import _decode as decode
from meridian import _model as model
from meridian._ledger import Ledger
from meridian._router import Router
from meridian.v1 import ledger_pb2 as wire

File = str | PathLike[str]
FOLLOW_PAUSE_SECONDS = 0.02


class Client:
    """Any number of calls may be under way at once, all on one event loop.

    `home` and `other` are the `host:port` of each node in the two sites; `home` is used whenever it serves.
    The three PEM files are read again for each new connection, so a certificate can be replaced in place.
    Each call keeps trying for `timeout` seconds.

    `ledger` is the ledger ID that you stored. Without it, the client takes the first that a node names.
    """

    def __init__(
        self,
        *,
        home: Sequence[str],
        other: Sequence[str],
        ca: File,
        cert: File,
        key: File,
        timeout: float = 10,
        ledger: UUID | None = None,
    ) -> None:
        if isinstance(home, str) or isinstance(other, str) or not home:
            raise ValueError("home and other must be lists of host:port, and home needs at least one")

        def credentials() -> grpc.ChannelCredentials:
            return grpc.ssl_channel_credentials(*(Path(file).read_bytes() for file in (ca, key, cert)))

        def dial(address: str) -> grpc.aio.Channel:
            # Without a pool of its own, a new channel would inherit the last one's long back-off.
            return grpc.aio.secure_channel(address, credentials(), [("grpc.use_local_subchannel_pool", 1)])

        credentials()  # A missing file should fail now.
        self._router = Router([home, other], dial, Ledger(ledger))
        self._timeout = timeout
        self._pinned_to: Ledger | None = None

    @property
    def ledger(self) -> UUID | None:
        """The ID of the ledger in use, once one is known. Store it, and pass it in after a restart."""
        return self._router.ledger.id

    def accept_ledger(self, id: UUID) -> None:
        """Sends later calls to the ledger that a `LedgerChanged` named. An older ID is ignored.

        Calls, feeds and runs of transfers that were begun earlier still raise `LedgerChanged`.
        """
        self._router.ledger = self._router.ledger.successor(id)

    def with_timeout(self, seconds: float) -> Self:
        """The same connections, with another deadline for each call."""
        client = copy.copy(self)
        client._timeout = seconds
        return client

    async def transfer(self, transfer: model.Transfer) -> model.Outcome:
        """Sends it until it has a final answer, or time is up. Cancelling does not call the money back."""
        message = wire.Transfer(
            id=transfer.id.bytes, debit=transfer.debit, credit=transfer.credit, amount=transfer.amount
        )
        try:
            return decode.outcome(await self._call(wire.Call(transfer=message)))
        except model.NoAnswer as error:
            return model.Unknown(str(error))

    async def transfer_all(
        self, transfers: Iterable[model.Transfer], *, window: int = 256
    ) -> AsyncGenerator[tuple[model.Transfer, model.Outcome], None]:
        """Keeps `window` transfers under way. They take effect in any order, and are reported in yours.

        If the iteration ends early, those that were taken and not yet reported have an unknown outcome.
        """
        under_way: deque[tuple[model.Transfer, asyncio.Task[model.Outcome]]] = deque()
        pinned = self._pinned()
        try:
            for transfer in transfers:
                under_way.append((transfer, asyncio.create_task(pinned.transfer(transfer))))
                if len(under_way) >= window:
                    oldest, outcome = under_way.popleft()
                    yield oldest, await outcome
            for oldest, outcome in under_way:
                yield oldest, await outcome
        finally:
            for _, outcome in under_way:
                if not outcome.cancel() and not outcome.cancelled():
                    outcome.exception()  # Otherwise asyncio would log each `LedgerChanged` but the first.

    async def account(self, number: int) -> model.Account:
        """Reflects every transfer that was acknowledged before this was called."""
        reply = await self._read(wire.Call(account=wire.AccountQuery(account=number)), "account")
        return decode.account(reply.account)

    async def look_up(self, id: UUID) -> model.Decision | None:
        """Never executes anything. `None` is not final: a transfer on its way may yet take the ID."""
        query = wire.TransferQuery(id=id.bytes)
        reply = await self._read(wire.Call(lookup=query), "decision", "unknown_transfer")
        return decode.decision(reply.decision) if reply.HasField("decision") else None

    async def feed(
        self, member: int, *, after: str = "", follow: bool = False
    ) -> AsyncGenerator[model.FeedPage, None]:
        """Each posting once, from the cursor `after` to the present, or for ever if `follow`.

        A page without postings is given only if it completes another cut-off.
        """
        pinned, complete_through = self._pinned(), 0
        while True:
            reply = await pinned._read(wire.Call(feed=wire.FeedQuery(member=member, after=after)), "feed")
            page, after = reply.feed, reply.feed.next
            if page.postings or page.complete_through > complete_through:
                # Another node may know less for a moment.
                complete_through = page.complete_through = max(complete_through, page.complete_through)
                yield decode.feed_page(page)
            if not page.more:
                if not follow:
                    return
                await asyncio.sleep(FOLLOW_PAUSE_SECONDS)

    async def statement(
        self, account: int, *, after_cutoff: int = 0, through_cutoff: int = 0
    ) -> AsyncGenerator[model.StatementPage, None]:
        """One account's postings, newest first, between two cut-offs. 0 leaves that end open."""
        query = wire.StatementQuery(account=account, after_cutoff=after_cutoff, through_cutoff=through_cutoff)
        pinned = self._pinned()
        while True:
            page = (await pinned._read(wire.Call(statement=query), "statement")).statement
            yield decode.statement_page(page)
            if not page.next:
                return
            query.cursor = page.next

    async def cutoff(self, number: int = 0) -> model.Cutoff | None:
        """The latest, unless a number is given. `None` if it has not been taken yet."""
        reply = await self._read(
            wire.Call(cutoff=wire.CutoffQuery(cutoff=number)), "cutoff", "unknown_cutoff"
        )
        return decode.cutoff(reply.cutoff) if reply.HasField("cutoff") else None

    async def close(self) -> None:
        """Calls that are still under way end without an answer."""
        await self._router.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _pinned(self) -> Self:
        """The same client, for work of many calls that must not be spread over two ledgers."""
        client = copy.copy(self)
        client._pinned_to = self._router.ledger
        return client

    async def _call(self, call: wire.Call) -> wire.Reply:
        return await self._router.call(call, self._timeout, self._pinned_to or self._router.ledger)

    async def _read(self, call: wire.Call, *kinds: str) -> wire.Reply:
        reply = await self._call(call)
        if reply.WhichOneof("kind") not in kinds:
            raise decode.failure(reply)
        return reply
