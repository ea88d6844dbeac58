#!/usr/bin/env python3
"""Runs h2spec, which cannot present a certificate, against the lab in the current directory."""

import asyncio
import json
import ssl
import sys
from contextlib import suppress
from pathlib import Path

lab = json.loads(Path("lab.json").read_text())
tls = ssl.create_default_context(cafile=lab["ca"])
tls.load_cert_chain(lab["members"]["1"]["cert"], lab["members"]["1"]["key"])
tls.set_alpn_protocols(["h2"])


async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        while data := await source.read(1 << 16):
            sink.write(data)
            await sink.drain()
    sink.close()


async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    host, port = lab["nodes"][0]["api"].split(":")
    from_node, to_node = await asyncio.open_connection(host, port, ssl=tls)
    with suppress(asyncio.CancelledError):
        await asyncio.gather(copy(reader, to_node), copy(from_node, writer))


async def main() -> int:
    server = await asyncio.start_server(relay, "127.0.0.1", 0)
    port = str(server.sockets[0].getsockname()[1])
    words = ["-h", "127.0.0.1", "-p", port, "-P", "/livez", "--strict"]
    return await (await asyncio.create_subprocess_exec("h2spec", *words)).wait()


sys.exit(asyncio.run(main()))
