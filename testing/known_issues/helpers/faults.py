"""Payments, waits and copies of disks."""

import shutil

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
