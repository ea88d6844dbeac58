"""Bounds how many calls are at work, and lets the others wait in the order of their arrival.

An `asyncio.Semaphore` searches its waiters whenever one gives up, which takes seconds if thousands do.
"""

import asyncio
from collections import OrderedDict


class Turns:
    def __init__(self, count: int) -> None:
        self._free = count
        self._waiting: OrderedDict[asyncio.Future[bool], None] = OrderedDict()

    async def take(self, deadline: float) -> bool:
        """Returns false if the deadline comes first. Otherwise the caller must `give_back` the turn."""
        if self._free:
            self._free -= 1
            return True
        loop = asyncio.get_running_loop()
        turn: asyncio.Future[bool] = loop.create_future()
        timer = loop.call_at(deadline, lambda: turn.done() or turn.set_result(False))
        self._waiting[turn] = None
        try:
            return await turn
        except asyncio.CancelledError:
            if not turn.cancelled() and turn.result():
                self.give_back()
            raise
        finally:
            timer.cancel()
            self._waiting.pop(turn, None)

    def give_back(self) -> None:
        while self._waiting:
            turn, _ = self._waiting.popitem(last=False)
            if not turn.done():
                turn.set_result(True)
                return
        self._free += 1
