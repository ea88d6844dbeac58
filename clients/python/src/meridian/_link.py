"""Keeps a stream to one node open, and notices when the node goes quiet.

A paused or cut-off node breaks no connection, so silence is the only sign. A slow node still answers
pings, and is left to finish. Attempts on a silent node are told to try elsewhere, but stay registered:
if the alarm was false, the late reply counts.
"""

import asyncio
import itertools
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeAlias

import grpc

from meridian._ledger import LEDGER_HEADER, Ledger
from meridian._model import LedgerChanged
from meridian.v1 import ledger_pb2 as wire
from meridian.v1.ledger_pb2_grpc import LedgerStub

# Silence is counted in ticks, so that a stall of our own is not blamed on the node.
TICK_SECONDS = 0.025
PING_TICKS = 3
SILENT_TICKS = 9
HANG_UP_TICKS = 200
RECONNECT_SECONDS = 0.2
LINGER_SECONDS = 0.05
BATCH_MAX = 1_000
UNANSWERED_MAX = 16_384
SILENT = "it does not answer"

Dial = Callable[[str], grpc.aio.Channel]
Setback = wire.Retry | str
Stream: TypeAlias = "grpc.aio.StreamStreamCall[wire.Calls, wire.Replies]"


@dataclass(frozen=True, slots=True)
class Attempt:
    call: wire.Call
    ledger: Ledger  # The only one that the call may be sent to.
    answer: asyncio.Future[wire.Reply]  # Shared by all attempts of the call; the first final reply wins.
    setback: asyncio.Future[Setback]

    def hear(self, reply: wire.Reply) -> None:
        if reply.HasField("retry"):
            self.fail(reply.retry)
        elif not self.answer.done():
            self.answer.set_result(reply)

    def fail(self, setback: Setback) -> None:
        if not self.setback.done():
            self.setback.set_result(setback)


class Link:
    def __init__(self, address: str, dial: Dial, ledger: Callable[[], Ledger]) -> None:
        self.address = address
        self.is_down = False  # From a break or a silence until the node is heard again.
        self._dial = dial
        self._ledger = ledger
        self._tags = itertools.count(1)
        self._unanswered: dict[int, Attempt] = {}
        self._unsent: dict[int, Attempt] = {}
        self._due = asyncio.Event()
        self._busy = asyncio.Event()
        self._quiet_ticks = 0
        self._broken: str | None = None
        self._closed = False
        self._keeper: asyncio.Task[None] | None = None

    def send(self, attempt: Attempt) -> int:
        """Returns the tag with which to `forget` the attempt."""
        self._keeper = self._keeper or asyncio.create_task(self._keep())
        tag = next(self._tags)
        if self._broken or len(self._unanswered) >= UNANSWERED_MAX:
            attempt.fail(self._broken or "too many calls are waiting for it")
        else:
            self._unanswered[tag] = self._unsent[tag] = attempt
            self._due.set()
            self._busy.set()
        return tag

    def forget(self, tag: int) -> None:
        self._unanswered.pop(tag, None)
        self._unsent.pop(tag, None)

    async def close(self) -> None:
        self._closed = True
        self._break("the client is closed")
        if self._keeper:
            self._keeper.cancel()
            await asyncio.wait([self._keeper])
            # gRPC ends a stream on a thread of its own, and logs an error if the loop has gone by then.
            await asyncio.sleep(LINGER_SECONDS)

    async def _keep(self) -> None:
        while not self._closed:  # A task group forgets a cancellation that comes with an error.
            try:
                await self._converse()
            except* (grpc.RpcError, OSError, LedgerChanged) as errors:
                error = errors.exceptions[0]
                self._break(str(error.details() if isinstance(error, grpc.aio.AioRpcError) else error))
            await asyncio.sleep(RECONNECT_SECONDS)

    async def _converse(self) -> None:
        """The life of one stream. It has a channel of its own, which has no memory of failures."""
        self._broken, self._quiet_ticks = None, 0
        ledger = self._ledger()
        async with self._dial(self.address) as channel, asyncio.TaskGroup() as tasks:
            stream = LedgerStub(channel).Exchange(metadata=ledger.metadata())
            tasks.create_task(self._watch())
            try:
                # Nothing is sent until the node has named its ledger. A client that knows no ID yet could
                # otherwise have its first calls carried out by two different ledgers.
                headers = await stream.initial_metadata()
                ledger.judge(headers)
                if LEDGER_HEADER not in dict(tuple(headers or ())):
                    await stream.read()  # A refusal has only trailers, which this raises.
                    raise ConnectionError("it does not say which ledger it serves")
                tasks.create_task(self._write(stream, ledger))
                await self._read(stream, ledger)
            except grpc.aio.AioRpcError as error:
                ledger.judge(error.trailing_metadata())
                raise

    async def _read(self, stream: Stream, ledger: Ledger) -> None:
        while (batch := await stream.read()) is not grpc.aio.EOF:
            ledger.check()
            self.is_down, self._quiet_ticks = False, 0
            for reply in batch.replies:
                if attempt := self._unanswered.pop(reply.tag, None):
                    attempt.hear(reply)
        raise ConnectionError("the stream has ended")

    async def _write(self, stream: Stream, ledger: Ledger) -> None:
        """Sends whatever is due, and never lingers for more. An empty batch is a ping."""
        with suppress(grpc.RpcError, asyncio.InvalidStateError):  # The reader learns why, and reports it.
            while await self._due.wait():
                ledger.check()
                batch = wire.Calls()
                for tag in list(itertools.islice(self._unsent, BATCH_MAX)):
                    attempt = self._unsent.pop(tag)
                    if attempt.ledger is not ledger:
                        attempt.fail("the ledger has changed")
                        continue
                    batch.calls.append(attempt.call)
                    batch.calls[-1].tag = tag
                if not self._unsent:
                    self._due.clear()
                await stream.write(batch)

    async def _watch(self) -> None:
        while await self._busy.wait():
            await asyncio.sleep(TICK_SECONDS)
            self._quiet_ticks += 1
            if not self._unanswered and not self.is_down:
                self._quiet_ticks = 0
                self._busy.clear()
            elif self._quiet_ticks == PING_TICKS:
                self._due.set()
            elif self._quiet_ticks == HANG_UP_TICKS:
                raise ConnectionError(SILENT)
            elif self._quiet_ticks % SILENT_TICKS == 0:
                self._give_up(SILENT)

    def _give_up(self, why: str) -> None:
        self.is_down = True
        for attempt in self._unanswered.values():
            attempt.fail(why)

    def _break(self, why: str) -> None:
        self._give_up(why)
        self._broken = why
        self._unanswered.clear()
        self._unsent.clear()
        self._busy.set()
