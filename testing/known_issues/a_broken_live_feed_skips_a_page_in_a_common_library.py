"""An event of the live feed has its `id:` line, the cursor after the page, before the page itself.

Libraries that note the ID when they read that line, such as npm's `eventsource` 2, then resume after a
page that they never delivered, if the connection breaks inside it. (The standard says to note the ID at
the event's end, and a reader that does so loses nothing.)

Member 8 has 60,000 postings, and catches up with that library, unchanged, at the pace of a program that
books each page. Its node is killed and started again, three times. The library reconnects by itself,
with Last-Event-ID.
The bug: postings are missing, and nothing says so. Right: it gets each once.
With --control no node is killed. It needs Node.js, and installs the library with npm.

Needs: npm
"""

import json
import subprocess

from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer, until

POSTINGS = 60_000
READER = """
const fs = require('fs'), EventSource = require('eventsource'), [lab, address] = process.argv.slice(2), read = name => fs.readFileSync(`${lab}/${name}`);
const feed = new EventSource(`https://${address}/v1/members/8/feed`, {https: {ca: read('ca.pem'), cert: read('members/8.pem'), key: read('members/8.key')}});
feed.onmessage = event => {
  const page = JSON.parse(event.data);
  fs.writeSync(1, JSON.stringify({balances: page.postings.map(it => +it.balance), more: page.more}) + '\\n');
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 100);  // Booking the page takes 100 ms.
};
"""

with Lab([(12, 7, 10**9, 0), (34, 8, 0, 0)]) as lab:
    if subprocess.run(["npm", "install", "--silent", "--prefix", lab.root, "eventsource@2.0.2"]).returncode:
        not_reached("npm cannot install the library")
    for _ in range(POSTINGS // 1000):
        batch = {"transfers": [transfer(12, 34, 1) for _ in range(1000)]}
        if not until(
            lambda: (
                [
                    it["outcome"]
                    for it in lab.final(7, "POST", "/v1/transfers/batch", batch)[1].get("results", [])
                ]
                == ["settled"] * 1000
            )
        ):
            not_reached("a batch did not settle")
    (lab.root / "reader.js").write_text(READER)
    read = lab.root / "read"
    reader = subprocess.Popen(
        ["node", lab.root / "reader.js", lab.dir, lab.node("a3")["api"]], stdout=read.open("w")
    )

    def balances():
        return [
            balance for line in read.read_text().split("\n")[:-1] for balance in json.loads(line)["balances"]
        ]

    try:
        for progress in (3_000, 20_000, 37_000):
            until(lambda: len(balances()) >= progress, 30)
            if not CONTROL:
                lab.do("kill", "a3")
                lab.do("start", "a3")
        if not until(lambda: POSTINGS in balances()[-1:], 60, 0.5):
            not_reached(f"the reader did not reach the end of the feed: it has {len(balances())} postings")
    finally:
        reader.kill()
    got = balances()

gaps = [f"{before + 1} to {after - 1}" for before, after in zip([0, *got], got) if after != before + 1]
if gaps:
    bug(
        f"the reader reached the end of the feed with {len(got)} of {POSTINGS} postings; it never got numbers {', '.join(gaps)}"
    )
right(f"the reader got each of the {POSTINGS} postings once")
