"""The 412 that announces a new ledger has no checksum, so a client that checks its answers throws it away.

The client follows integration.md section 2: it names its ledger, sends `Meridian-Checksum`, and treats
a JSON answer whose checksum does not match as no answer. It pays, the operator restores an earlier
backup, and it asks all six nodes again.
The bug: no node's answer has a checksum, so it never learns of the loss. Right: it gets a checked 412.
With --control there is no restore, and a refusal by each node (404) has its checksum.
"""

import http.client
import json
import zlib

from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer, until

NODES = ["a1", "a2", "a3", "b1", "b2", "b3"]


def ask(lab: Lab, node: str, ledger: str, path: str, body: bytes = b"") -> tuple[int, bool]:
    """The status, and whether the answer fits its checksum."""
    link = http.client.HTTPSConnection(lab.node(node)["api"], context=lab.tls(7), timeout=10)
    headers = {"Meridian-Ledger": ledger, "Meridian-Checksum": f"{zlib.crc32(path.encode() + body):08x}"}
    link.request("POST" if body else "GET", path, body, headers)
    reply = link.getresponse()
    due = f"{zlib.crc32(str(reply.status).encode() + reply.read()):08x}"
    link.close()
    return reply.status, reply.getheader("Meridian-Checksum") == due


with Lab([(12, 7, 1000, 0), (34, 8, 0, 0)]) as lab:
    ledger = lab.file["id"]
    if lab.run("backup", "take", "--to", lab.root / "backups").returncode:
        not_reached("no backup")
    payment = json.dumps(transfer(12, 34, 100)).encode()
    if not until(lambda: ask(lab, "a1", ledger, "/v1/transfers", payment) == (200, True)):
        not_reached("no checked answer to the payment")
    if not CONTROL:
        lab.do("restore", "--from", lab.root / "backups")
    request = ("/v1/accounts/99", b"") if CONTROL else ("/v1/transfers", payment)
    answers = [ask(lab, node, ledger, *request) for node in NODES]

print("(status, fits its checksum):", answers)
if not CONTROL and any(status != 412 for status, _ in answers):
    not_reached("some node did not answer 412")
if not all(fits for _, fits in answers):
    bug("the JSON answers to requests with a checksum had none")
right("every answer had its checksum")
