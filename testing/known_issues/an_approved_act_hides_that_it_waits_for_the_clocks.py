"""On machines whose clocks are not synchronized, step 6 of docs/deployment.md fails with an error that
hides its cause.

The approved import is silent for 60 s, and then says "the import was interrupted; run it again to
finish", which can never help. It must succeed, or its error must mention the clocks.

--control lets the nodes take their clocks for synchronized.
"""

import time

from helpers.installed import ALL, Installed
from helpers.lab import CONTROL, bug, not_reached, right

with Installed() as it:
    if not CONTROL:
        it.env["MERIDIAN_CLOCK_SYNCHRONIZED"] = str(it.root / "absent")
    it.install_all()
    it.start(*ALL)
    it.is_ready() or not_reached("the cluster did not start")
    it.must("certs", "issue", "--operator", "alice")
    file = it.accounts_file((12, 7, 10000, 0))
    it.must("accounts", "import", file, "--propose")
    it.must("approvals", "approve", 1, "--accounts", file, "--as", "alice")
    began = time.monotonic()
    done = it.run("accounts", "import", file)
    said = done.stdout + done.stderr
    if done.returncode == 0 or "clock" in said.lower():
        right(said.strip())
    bug(f"after {time.monotonic() - began:.0f} s: {said.strip()}")
