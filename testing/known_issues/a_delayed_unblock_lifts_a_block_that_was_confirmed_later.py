"""A block that names the revision before the present one is confirmed and changes nothing, so a delayed
unblock lifts it.

Two programs of member 7 have read account 12 at revision 0. The first blocks it (revision 1), and later
unblocks it. That request is held up on its line. The second then blocks the account with the Python
client, naming the revision that it last saw, as the clients' documents ask. The call succeeds. The line
delivers the unblock, and the account pays.
The bug: the payment settles. Right: the second block is refused, or it outlasts the older unblock.
With --control the second program reads the revision again just before it blocks. Run it with a Python
that has the client.

Needs: python-client
"""

import asyncio
import http.client
import json
import socket
import threading

from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer

import meridian as m

is_open = threading.Event()
is_open.set()


def pump(source: socket.socket, sink: socket.socket) -> None:
    while data := source.recv(65536):
        is_open.wait()
        sink.sendall(data)


def slow_line(address: str) -> http.client.HTTPSConnection:
    """A connection of member 7 to this node, whose bytes wait while `is_open` is clear."""
    host, port = address.rsplit(":", 1)
    (near, far), node = socket.socketpair(), socket.create_connection((host, int(port)))
    for ends in [(far, node), (node, far)]:
        threading.Thread(target=pump, args=ends, daemon=True).start()
    link = http.client.HTTPSConnection(address)
    link.sock = lab.tls(7).wrap_socket(near, server_hostname=host)
    return link


def connect() -> m.Client:
    home, other = ([it["api"] for it in lab.file["nodes"] if it["site"] == site] for site in "ab")
    files = {"ca": lab.dir / "ca.pem", "cert": lab.dir / "members/7.pem", "key": lab.dir / "members/7.key"}
    return m.Client(home=home, other=other, ledger=m.FIRST_CONTACT, timeout=60, **files)


async def main() -> None:
    async with connect() as first, connect() as second:
        seen = (await second.account(12)).block_revision
        made = await first.block_account(7, 12, revision=(await first.account(12)).block_revision)
        line = slow_line(lab.node("a1")["api"])
        is_open.clear()
        body = json.dumps({"block_revision": made})
        line.request("POST", "/v1/members/7/accounts/12/unblock", body, {"Meridian-Ledger": lab.file["id"]})
        if CONTROL:
            seen = (await second.account(12)).block_revision
        try:
            print("the second block is done, with revision", await second.block_account(7, 12, revision=seen))
        except m.Refused as refusal:
            right(f"the second block was refused: {refusal}")
        is_open.set()
        answer = line.getresponse()
        print("the delayed unblock:", answer.status, answer.read().decode()[:80])
        if answer.status >= 500:
            not_reached("the node did not take the unblock")


with Lab([(12, 7, 1000, 0), (34, 8, 0, 0)]) as lab:
    asyncio.run(main())
    outcome = lab.final(7, "POST", "/v1/transfers", transfer(12, 34, 1000))[1].get("outcome")

if outcome == "settled":
    bug("1000 left an account whose block was confirmed after the last unblock was sent")
if outcome != "declined":
    not_reached(f"the payment got {outcome}")
right("the account stayed blocked")
