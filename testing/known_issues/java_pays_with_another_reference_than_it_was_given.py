"""The Java client turns half of an emoji into `?`, and pays with a reference that nobody wrote.

A program cuts a customer's text to 35 characters with `substring`, and the cut falls inside an emoji.
The bug: it settles, and both parties see a `?` there for ever. Right: it is refused, like any reference
that is not ASCII.
With --control the whole emoji fits, and the payment gets `bad_reference`. JAVA_CLASSPATH must have the
Java client and its libraries.

Needs: java-client
"""

import os
import subprocess
import uuid
from pathlib import Path

from helpers.lab import CONTROL, Lab, bug, not_reached, right

with Lab([(12, 7, 1000, 0), (34, 8, 0, 0)]) as lab:
    id, source = str(uuid.uuid4()), Path(__file__).parent / "helpers" / "Reference.java"
    words = [str(source), str(lab.dir), lab.node("a1")["api"], id, str(not CONTROL).lower()]
    done = subprocess.run(
        ["java", "-cp", os.environ["JAVA_CLASSPATH"], *words], capture_output=True, text=True, timeout=200
    )
    print(done.stdout.strip()[:200])
    status, found = lab.final(8, "GET", f"/v1/transfers/{id}")

if status == 200:
    bug(f"the payee sees the reference {found['reference']!r}")
if "bad_reference" not in done.stdout and "IllegalArgumentException" not in done.stderr:
    not_reached(done.stderr[-300:])
right("the reference was refused")
