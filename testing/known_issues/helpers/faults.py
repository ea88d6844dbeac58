"""Payments, waits, copies of disks and wrong wall clocks."""

import atexit
import glob
import json
import os
import shutil
from pathlib import Path

from helpers.lab import not_reached, until

ACCOUNTS = [(1, 1, 1000, 0), (2, 2, 0, 0), (3, 3, 0, 0), (4, 1, 10**9, 0), (5, 1, 0, 0)]


def pay(lab, it, node="a1", seconds=30):
    return lab.final(1, "POST", "/v1/transfers", it, node=node, seconds=seconds)[1]


def must_pay(lab, it, node="a1"):
    return it if pay(lab, it, node).get("outcome") == "settled" else not_reached("a transfer did not settle")


def look_up(lab, it, node, seconds=30):
    return lab.final(1, "GET", f"/v1/transfers/{it['id']}", node=node, seconds=seconds)


def await_normal(lab):
    until(
        lambda: (
            (it := lab.status()).get("mode") in ("normal", "degraded")
            and not it["grant"]
            and all(node["ready"] for node in it["nodes"])
        ),
        90,
    ) or not_reached("both sites do not serve")


def await_grant(lab, site):
    until(lambda: lab.status().get("grant") == site, 30) or not_reached(f"site {site} does not serve alone")


def copy_disks(lab, *names):
    for name in names:
        shutil.copytree(lab.dir / "nodes" / name / "data", lab.root / f"copy-{name}")


def put_disks_back(lab, *names):
    for name in names:
        shutil.rmtree(lab.dir / "nodes" / name / "data")
        (lab.root / f"copy-{name}").rename(lab.dir / "nodes" / name / "data")


def set_clock(lab, name, seconds):
    """The node sees it within two seconds."""
    (lab.root / "clock").write_text(f"{seconds:+}\n")
    (lab.root / "clock").rename(lab.root / f"clock-{name}")


def start_with_clock(lab, name, seconds=0):
    library = (
        os.environ.get("FAKETIME_LIB")
        or next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
        or not_reached("libfaketime is needed")
    )
    set_clock(lab, name, seconds)
    plain = lab.env
    lab.env = plain | dict(
        LD_PRELOAD=library,
        FAKETIME_TIMESTAMP_FILE=str(lab.root / f"clock-{name}"),
        FAKETIME_CACHE_DURATION="1",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        NO_FAKE_STAT="1",
    )
    lab.do("start", name)
    lab.env, pid = plain, json.loads((lab.dir / "state.json").read_text())["processes"][name]["pid"]
    for leftover in f"faketime_shm_{pid}", f"sem.faketime_sem_{pid}":
        atexit.register(Path("/dev/shm", leftover).unlink, missing_ok=True)
