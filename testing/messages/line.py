"""A thin and far line between a bank's gateway and the relays."""

import asyncio
import contextlib
import threading

BITS_A_SECOND, ONE_WAY_SECONDS = 10_000_000, 0.14


class Line:
    def __init__(self) -> None:
        self.loop = asyncio.new_event_loop()
        # All connections share the line. This is when it is next free, in each direction.
        self.free_at = [0.0, 0.0]
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def to(self, relay: str) -> str:
        """An address that leads to this relay."""
        host, port = relay.split(":")

        async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                far_reader, far_writer = await asyncio.open_connection(host, int(port))
            except OSError:
                return writer.close()
            await asyncio.gather(self.carry(0, reader, far_writer), self.carry(1, far_reader, writer))

        started = asyncio.run_coroutine_threadsafe(asyncio.start_server(join, "127.0.0.1", 0), self.loop)
        return f"127.0.0.1:{started.result().sockets[0].getsockname()[1]}"

    async def carry(self, direction: int, source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        def deliver(data: bytes) -> None:
            if not sink.is_closing():
                sink.write(data)

        with contextlib.suppress(OSError):
            while data := await source.read(8192):
                sent_at = max(self.free_at[direction], self.loop.time()) + 8 * len(data) / BITS_A_SECOND
                self.free_at[direction] = sent_at
                self.loop.call_at(sent_at + ONE_WAY_SECONDS, deliver, data)
                await asyncio.sleep(sent_at - self.loop.time())
        self.loop.call_later(ONE_WAY_SECONDS, sink.close)
