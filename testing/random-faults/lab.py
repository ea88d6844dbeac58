"""A temporary lab, and a client for it. The program under test is $MERIDIAN."""

import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
from pathlib import Path

MERIDIAN = os.path.abspath(os.environ["MERIDIAN"])
OPENING = 10**12
BEGAN = time.monotonic()


def say(*words):
    print(f"{time.strftime('%T')} {time.monotonic() - BEGAN:6.1f}", *words, flush=True)


def wait_until(holds, seconds):
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def meridian(*words, timeout=200):
    try:
        return subprocess.run([MERIDIAN, *map(str, words)], capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(words, 124, "", "timed out")


class Lab:
    """A lab with the accounts 1 to 200. Its directory is kept if anything is added to `wrong`."""

    def __init__(self, root, machines):
        self.root, self.machines = Path(root).resolve(), machines
        self.dir = self.root / "lab"
        self.file = self.dir / "lab.json"
        self.wrong = []
        self.ended = set()  # the machines that are known to be down
        self.leaving = set()  # the machines that end when their removal is complete

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.root.mkdir(parents=True)
        rows = "".join(f"{n},{n % 4 + 1},{OPENING},0\n" for n in range(1, 201))
        accounts = self.root / "accounts.csv"
        accounts.write_text("account,member,opening_balance,overdraft_limit\n" + rows)
        made = meridian("lab", "up", "--accounts", accounts, "--machines", self.machines, "--dir", self.dir)
        if made.returncode:
            meridian("lab", "down", "--dir", self.dir)
            say("the lab did not start:", made.stderr)
            sys.exit(2)
        return self

    def __exit__(self, error, *_):
        self.note_exits()
        meridian("lab", "down", "--dir", self.dir)
        for log in (self.dir / "logs").glob("*.log"):
            for line in log.read_text(errors="replace").splitlines():
                is_error = line.startswith("error") and "replaced or removed" not in line
                if is_error or "panicked" in line or "is damaged" in line:
                    self.wrong.append(f"{log.stem}: {line}")
        for it in self.wrong[:5]:
            say("VIOLATION", it)
        say("rules broken:", len(self.wrong))
        if self.wrong and not error:
            sys.exit(1)
        if not error:
            shutil.rmtree(self.root)

    def nodes(self):
        return {it["name"]: it for it in json.loads(self.file.read_text())["nodes"]}

    def addresses(self):
        return [it["api"] for it in self.nodes().values() if it["site"] != "witness"]

    def named(self, target):
        """Returns the machines that a target of `meridian lab` stands for."""
        return {name for name, it in self.nodes().items() if target in (name, it["site"], "all")}

    def do(self, verb, *words, timeout=200):
        """Runs a command of `meridian lab`, and returns whether it succeeded."""
        self.note_exits()
        if verb in ("kill", "stop", "wipe"):
            self.ended |= self.named(words[0])
        elif verb == "remove":
            self.leaving.add(words[0])
        elif verb == "add":
            self.leaving.discard(words[0])
        result = meridian("lab", verb, *words, "--dir", self.dir, timeout=timeout)
        say(verb, *words, result.stderr.strip()[-140:] if result.returncode else "")
        if verb in ("start", "replace", "add") and not result.returncode:
            self.ended -= self.named(words[0])
        return not result.returncode

    def run(self, *words):
        """Runs an operator's command."""
        return meridian(*words, "--cluster", self.file)

    def status(self):
        return json.loads(self.run("status", "--json").stdout or "{}")

    def is_normal(self):
        status = self.status()
        return status.get("mode") == "normal" and all(it["ready"] for it in status["nodes"])

    def note_exits(self):
        """Notes each process that has ended by itself, which the next `start` would hide."""
        for name, node in self.nodes().items():
            if name in self.ended | self.leaving or is_running(node.get("pid")):
                continue
            self.ended.add(name)
            log = (self.dir / "logs" / f"{name}.log").read_text(errors="replace")
            self.wrong.append(f"{name} ended by itself: ...{log[-600:]}")


def is_running(pid):
    try:
        return ") Z " not in Path(f"/proc/{pid}/stat").read_text()
    except OSError:
        return False


class Client:
    """Calls over HTTP as the operator. It is for one thread."""

    def __init__(self, lab, timeout=2):
        self.connections, self.timeout = {}, timeout
        self.tls = ssl.create_default_context(cafile=lab.dir / "ca.pem")
        self.tls.check_hostname = False
        self.tls.load_cert_chain(lab.dir / "operator/operator.pem", lab.dir / "operator/operator.key")

    def call(self, address, path, body=None):
        """Returns the answer's body, which is empty if there was none."""
        connection = self.connections.pop(address, None) or http.client.HTTPSConnection(
            address, context=self.tls, timeout=self.timeout
        )
        try:
            headers = {"Content-Type": "application/json"}
            connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
            answer = json.loads(connection.getresponse().read())
        except (OSError, http.client.HTTPException, ValueError):
            connection.close()
            return {}
        self.connections[address] = connection
        return answer
