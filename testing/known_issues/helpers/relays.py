"""Runs a lab's relay by hand, as an operator would, and calls it."""

import contextlib
import glob
import http.client
import json
import os
import ssl
import subprocess
import sys
from pathlib import Path

from helpers.hub import settings
from helpers.lab import MERIDIAN, not_reached, until


def address(lab, site):
    return settings(lab)["relays"]["ab".index(site)]


def call(lab, site, who, method, path, body=None):
    """(status, body). The status is 0 if no answer came."""
    context = lab.tls(who)
    context.check_hostname = False
    link = http.client.HTTPSConnection(address(lab, site), context=context, timeout=10)
    try:
        link.request(method, path, body)
        reply = link.getresponse()
        return reply.status, reply.read()
    except (OSError, http.client.HTTPException, ssl.SSLError):
        return 0, b""
    finally:
        link.close()


def fill(lab, site, bodies):
    """Stores member 7's messages m0, m1... over one connection, until one is refused. Returns how many it stored."""
    context = lab.tls(7)
    context.check_hostname = False
    with contextlib.closing(
        http.client.HTTPSConnection(address(lab, site), context=context, timeout=30)
    ) as link:
        for number, body in enumerate(bodies):
            link.request("PUT", f"/v1/messages/m{number}?to=8", body)
            reply = link.getresponse()
            reply.read()
            if reply.status != 201:
                return number
    return len(bodies)


def relay_status(lab, site):
    code, body = call(lab, site, "operator", "GET", "/v1/status")
    return json.loads(body) if code == 200 else None


@contextlib.contextmanager
def relay(lab, site, directory, *options, before=(), **more):
    """Takes the place of the lab's relay. It yields once the relay serves, or has exited."""
    lab.do("kill", f"relay-{site}")
    words = [
        "iso20022",
        "relay",
        "--as",
        "relay",
        "--cluster",
        lab.dir / "lab.json",
        "--dir",
        directory,
        "--listen",
        address(lab, site),
        "--peer",
        address(lab, "ba"["ab".index(site)]),
        *options,
    ]
    with open(lab.root / f"relay-{site}.log", "w+") as log:
        process = subprocess.Popen([*before, MERIDIAN, *map(str, words)], stdout=log, stderr=log, **more)
        process.log = Path(log.name).read_text
        try:
            until(
                lambda: process.poll() is not None or call(lab, site, "operator", "GET", "/livez")[0] == 200,
                30,
            )
            yield process
        finally:
            process.kill()
            process.wait()
            forget_clock_of(process.pid)


def with_private_mounts():
    """Runs the script again with mounts of its own. It needs root."""
    if not os.environ.get("HAS_PRIVATE_MOUNTS"):
        if subprocess.run(["unshare", "-m", "true"]).returncode:
            not_reached("this needs a private mount namespace")
        os.execvpe(
            "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HAS_PRIVATE_MOUNTS": "1"}
        )


@contextlib.contextmanager
def small_disk(path, size):
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], check=True)
    try:
        yield path
    finally:
        subprocess.run(["umount", "-l", path])


class Clock:
    """A wall clock for the processes that get `env`, by libfaketime. The machine's clock is not touched."""

    def __init__(self, lab, offset="+0"):
        library = (
            glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or not_reached("libfaketime is not installed")
        )[0]
        self.file = lab.root / "clock"
        self.env = {
            **lab.env,
            "LD_PRELOAD": library,
            "FAKETIME_TIMESTAMP_FILE": str(self.file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
        self.set(offset)

    def set(self, offset):
        self.file.with_suffix(".new").write_text(offset + "\n")
        os.replace(self.file.with_suffix(".new"), self.file)


def forget_clock_of(pid):
    """libfaketime leaves these behind when its process is killed."""
    for name in f"faketime_shm_{pid}", f"sem.faketime_sem_{pid}":
        Path("/dev/shm", name).unlink(missing_ok=True)
