"""What the reproductions share: a lab of real processes, an HTTP client, and the three exit codes.

MERIDIAN names the program. A reproduction exits with 1 while its bug is there, with 0 once it is gone,
and with 2 if it did not reach its situation.
With --control it leaves the trigger out, and must exit with 0.
"""

import http.client
import json
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from pathlib import Path

MERIDIAN = os.path.abspath(os.environ.get("MERIDIAN", "target/release/meridian"))
CHECKOUT = Path(__file__).resolve().parents[3]
CONTROL = "--control" in sys.argv


def _end(code, word, why):
    print(f"{word}: {why}", flush=True)
    sys.exit(code)


def bug(why):
    _end(1, "BUG", why)


def right(why):
    _end(0, "RIGHT", why)


def not_reached(why):
    _end(2, "NOT REACHED", why)


def _crashed(*error):
    """A script's own failure says nothing about the bug."""
    traceback.print_exception(*error)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = _crashed


def until(condition, seconds=60, every=0.1):
    """The first true value of condition(), or None."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if value := condition():
            return value
        time.sleep(every)
    return None


def transfer(debit, credit, amount, id=None, **terms):
    return {
        "id": str(id or uuid.uuid4()),
        "debit": str(debit),
        "credit": str(credit),
        "amount": str(amount),
        **terms,
    }


class Lab:
    """`with Lab([(account, member, balance, limit), ...], *options of lab up) as lab:` leaves nothing behind."""

    def __init__(self, accounts, *options, program=MERIDIAN, env=None):
        self.root = Path(tempfile.mkdtemp(prefix="meridian-"))
        self.dir, self.accounts, self.options, self.program = self.root / "lab", accounts, options, program
        self.env = {**os.environ, "MERIDIAN_CLUSTER": str(self.dir / "lab.json"), **(env or {})}
        self._tls = {}

    def __enter__(self):
        rows = "".join(",".join(map(str, row)) + "\n" for row in self.accounts)
        (self.root / "accounts.csv").write_text("account,member,opening_balance,overdraft_limit\n" + rows)
        try:
            self.do("up", "--accounts", self.root / "accounts.csv", *self.options)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.run("lab", "down", "--dir", self.dir)
        if not os.environ.get("KEEP_LAB"):
            shutil.rmtree(self.root, ignore_errors=True)

    def run(self, *words, timeout=180, **more):
        """Any command of the program, against this lab."""
        return subprocess.run(
            [self.program, *map(str, words)],
            env=self.env,
            capture_output=True,
            text=True,
            timeout=timeout,
            **more,
        )

    def do(self, *words):
        """`meridian lab WORDS`, which must succeed."""
        done = self.run("lab", *words, "--dir", self.dir)
        if done.returncode:
            raise RuntimeError(f"lab {words}: {done.stderr}")

    @property
    def file(self):
        return json.loads((self.dir / "lab.json").read_text())

    def node(self, name):
        return next(node for node in self.file["nodes"] if node["name"] == name)

    def status(self):
        return json.loads(self.run("status", "--json").stdout or "{}")

    def tls(self, who):
        if who not in self._tls:
            pair = self.file["operator"] if who == "operator" else self.file["members"][str(who)]
            context = ssl.create_default_context(cafile=self.dir / self.file["ca"])
            context.load_cert_chain(self.dir / pair["cert"], self.dir / pair["key"])
            self._tls[who] = context
        return self._tls[who]

    def call(self, who, method, path, body=None, node="a1", headers=None, timeout=10):
        """(status, body) of one request by a member or "operator". The status is 0 if no answer came."""
        link = http.client.HTTPSConnection(self.node(node)["api"], context=self.tls(who), timeout=timeout)
        try:
            link.request(
                method,
                path,
                None if body is None else json.dumps(body),
                {"content-type": "application/json", **(headers or {})},
            )
            reply = link.getresponse()
            text = reply.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            link.close()
        return reply.status, json.loads(text) if "json" in reply.getheader("content-type", "") else text

    def final(self, *request, seconds=60, **more):
        """The same, repeated until the answer is not `retry`."""

        def attempt():
            answer = self.call(*request, **more)
            return answer if answer[0] not in (0, 429, 503) else None

        return until(attempt, seconds) or (0, {})
