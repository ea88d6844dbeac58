"""An empty node whose cluster file lacks `history` never gets its old history, and nothing says why.

That is the file of a replacement that a second admin host has packed, unless someone has edited that
host's file too. A node that has data refuses to start without `history`, and names the cause. An empty
one starts, is `ready`, and "lacks" its history for good. It must finish, or exit, or its log or the
status must mention the stores.

--control leaves `history` in the node's file.
"""

import re
import shutil
import time
from pathlib import Path

from helpers.installed import ALL, Installed, edit
from helpers.lab import CONTROL, bug, not_reached, right, transfer, until

with Installed("--single-operator", "--member", 7) as it:
    stores = [
        {"name": name, "site": site, "folder": str(it.root / name)}
        for name, site in (("north", "a"), ("south", "b"))
    ]
    for store in stores:
        Path(store["folder"]).mkdir()
    edit(it.dir / "cluster.json", history={"keep_local": "1 MB", "stores": stores})
    it.install_all()
    it.start(*ALL)
    it.is_ready() or not_reached("the cluster did not start")
    it.must("accounts", "import", it.accounts_file((12, 7, 10**9, 0), (34, 8, 0, 0)))

    def is_offloaded():
        found = re.search(
            r"^meridian_history_uploaded_bytes (\S+)",
            str(it.call("operator", "GET", "/metrics", node="a3")[1]),
            re.M,
        )
        return found and float(found[1]) > 0

    deadline = time.monotonic() + 170
    while not is_offloaded():
        time.monotonic() < deadline or not_reached("no history reached the stores")
        for node in ("a1", "b1") * 10:
            it.call(
                7,
                "POST",
                "/v1/transfers/batch",
                {"transfers": [transfer(12, 34, 1) for _ in range(1000)]},
                node=node,
            )
    time.sleep(15)

    it.kill("a3")
    shutil.rmtree(it.data("a3"))
    it.data("a3").mkdir()
    it.log("a3").unlink()
    if not CONTROL:
        edit(it.etc("a3") / "cluster.json", history=None)
    it.start("a3")

    def about_a3():
        return [
            line.strip()
            for line in it.run("status").stdout.splitlines()
            if re.search(r"^a3|(waiting|warning).*a3", line)
        ]

    def is_whole():
        lines = " ".join(about_a3())
        return " ready " in lines and "history" not in lines

    time.sleep(3)
    if until(lambda: it.processes["a3"].poll() is not None or is_whole(), 60, 1):
        right("the node has its history, or has refused to run")
    lines = about_a3()
    print(*lines, sep="\n")
    if re.search(r"\bstores?\b|object storage|`history`", " ".join(lines) + it.log("a3").read_text()):
        right("the cause is named")
    if not any("lacks" in line for line in lines):
        not_reached("the node waits for something else")
    bug(
        "after a minute the node still lacks its history, and neither its log nor the status mentions the stores"
    )
