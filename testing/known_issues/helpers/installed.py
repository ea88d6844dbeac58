"""A cluster that is set up as docs/deployment.md says: init, pack, install, and one process for each
machine.

Each machine is a directory (`meridian install --root`), and has two free ports of 127.0.0.1.
"""

import json
import os
import shlex
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

from helpers.lab import MERIDIAN, Lab, until

DATA_NODES = ["a1", "a2", "a3", "b1", "b2", "b3"]
ALL = [*DATA_NODES, "witness"]


def free_ports(count):
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [it.getsockname()[1] for it in sockets]
    for it in sockets:
        it.close()
    return ports


def edit(file, **fields):
    """Sets fields of a cluster file, and removes those that are None."""
    content = {**json.loads(file.read_text()), **fields}
    file.write_text(json.dumps({key: value for key, value in content.items() if value is not None}, indent=2))


class Installed(Lab):
    """`dir` is the admin host's directory. Nothing runs until start()."""

    def __init__(self, *options):
        self.root = Path(tempfile.mkdtemp(prefix="meridian-"))
        self.dir, self.options, self.program, self.processes, self._tls = (
            self.root / "prod",
            options,
            MERIDIAN,
            {},
            {},
        )
        self.env = {
            **os.environ,
            "MERIDIAN_CLUSTER": str(self.dir / "cluster.json"),
            "MERIDIAN_CLOCK_SYNCHRONIZED": "/",
            "XDG_STATE_HOME": str(self.root / "state"),
        }

    def __enter__(self):
        ports = iter(free_ports(14))
        at = [f"127.0.0.1:{next(ports)}/127.0.0.1:{next(ports)}" for _ in ALL]
        self.must(
            "init",
            "--dir",
            self.dir,
            "--site-a",
            ",".join(at[:3]),
            "--site-b",
            ",".join(at[3:6]),
            "--witness",
            at[6],
            *self.options,
        )
        return self

    def __exit__(self, *_):
        self.kill(*self.processes)
        shutil.rmtree(self.root, ignore_errors=True)

    @property
    def file(self):
        return json.loads((self.dir / "cluster.json").read_text())

    def must(self, *words, **more):
        done = self.run(*words, **more)
        if done.returncode:
            raise RuntimeError(f"{words}: {done.stdout}{done.stderr}")
        return done.stdout

    def etc(self, name):
        return self.root / name / "etc/meridian"

    def data(self, name):
        return self.root / name / "var/lib/meridian"

    def log(self, name):
        return self.root / name / "log"

    def install(self, name):
        self.must("pack", name)
        return self.run("install", "--root", self.root / name, self.dir / "bundles" / f"{name}.tar")

    def install_all(self):
        for name in ALL:
            if (done := self.install(name)).returncode:
                raise RuntimeError(done.stderr)

    def start(self, *names):
        """Runs what the systemd unit runs."""
        for name in names:
            role = shlex.split((self.etc(name) / "node.env").read_text().split("ROLE=")[1])[0].split()
            with self.log(name).open("a") as log:
                self.processes[name] = subprocess.Popen(
                    [
                        self.program,
                        *role,
                        "--cluster",
                        self.etc(name) / "cluster.json",
                        "--data",
                        self.data(name),
                    ],
                    env=self.env,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )

    def kill(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def is_ready(self, seconds=60):
        return until(lambda: self.run("status").stdout.count(" ready ") == 7, seconds, 0.5)

    def accounts_file(self, *rows):
        file = self.root / "accounts.csv"
        file.write_text(
            "account,member,opening_balance,overdraft_limit\n"
            + "".join(",".join(map(str, row)) + "\n" for row in rows)
        )
        return file
