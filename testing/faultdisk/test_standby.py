"""Power losses at a standby's only machine, during its rounds and its promotion, and a move under load."""

import json
import random
import subprocess
import time
from datetime import datetime

import pytest
from disk import FREEZE, IGNORE, Disk
from faultlab import ALL, Books, Lab, wait_until

PROMOTE = ["standby", "promote", "--stopped", "a,b", "--yes", "--json"]


class StandbyLostData(AssertionError):
    """It has less than it told the ledger."""


def far_of(lab, shim):
    lab.up(2, "--standby")
    far = Lab(lab.program, lab.dir / "standby", shim)
    nodes = json.loads((far.dir / "lab.json").read_text())["nodes"]
    far.addresses = {node["name"]: node["api"] for node in nodes}
    far.disks = {"a1": Disk(far.dir / "nodes" / "a1")}
    far.each("wipe", ["a2", "a3"])
    # The shim has seen the machine create `data`, but sees no fsync of the directory above that.
    far.cut_power(["a1"], random.Random(), keep=1)
    far.lab("start", "a1")
    return far


def seconds(text):
    return datetime.fromisoformat(text).timestamp()


def machine(far):
    return json.loads(far.operate("standby", "status", "--json").stdout)["machines"][0]


def catch_up(far):
    now = time.time()

    def has_caught_up():
        found = machine(far)
        if found["state"] != "following":
            raise StandbyLostData(found)
        return seconds(found["cut_time"]) > now

    wait_until("the standby has caught up", has_caught_up)


def last_report(lab):
    """No later than the time of the last cut that a1 has reported."""
    asked_at = time.time()
    heard = json.loads(lab.operate("status", "--json").stdout)["standby"]["machines"]
    return asked_at - next(one["lag_ms"] for one in heard if one["name"] == "a1") / 1000 - 0.001


def cut_power_in_rounds(lab, far, places):
    rng, disk = random.Random(1), far.disks["a1"]
    with Books(lab).load():
        for op, path, skip in places:
            catch_up(far)
            disk.inject(op, path, FREEZE, skip=skip)
            wait_until("the machine is at that call", disk.fired)
            reported = last_report(lab)
            far.cut_power(["a1"], rng, keep=rng.choice([0, None]) if skip else 0)
            found = machine(far)
            if not found["cut_time"] or seconds(found["cut_time"]) < reported:
                raise StandbyLostData(f"at {op} {path} after {skip}: {found}")
            far.lab("start", "a1")
        catch_up(far)


def test_a_power_loss_in_a_round_loses_nothing_that_was_reported(lab, shim):
    calls = [("write", "/archive/*"), ("rename", "/standby/*")]
    places = [(*call, 0) for call in calls] + [("fsync", "*", skip) for skip in range(6)]
    cut_power_in_rounds(lab, far_of(lab, shim), places)


def test_that_test_notices_an_archive_that_is_not_fsynced(lab, shim):
    far = far_of(lab, shim)
    far.disks["a1"].inject("*fsync", "/archive/*", IGNORE, count=10**9, slot=1)
    with pytest.raises(StandbyLostData):
        cut_power_in_rounds(lab, far, [("write", "/archive/*", 0)] * 3)


def audit_in(far, books):
    """Holds the promoted standby to every answer that the old ledger gave."""
    after = Books(far)
    after.sent, after.settled_at, after.wrong = books.sent, books.settled_at, books.wrong
    after.audit()


def test_a_promotion_outlasts_a_power_loss_at_each_fsync(lab, shim):
    far, books, rng = far_of(lab, shim), Books(lab), random.Random(2)
    disk = far.disks["a1"]
    books.settle(books.new(2000))
    catch_up(far)
    lab.lab("wipe", "all")
    command = [far.program, *PROMOTE, "--cluster", far.dir / "lab.json"]
    env = far.env | {"FAULTDISK_FOLDER": disk.data.parent}
    cuts = 0
    while machine(far)["state"] != "promoted":
        disk.inject("fsync", "*", FREEZE, skip=cuts)
        with subprocess.Popen(command, env=env) as promotion:
            wait_until("it is at that call", lambda: disk.fired() or promotion.poll() is not None)
            promotion.kill()
        disk.heal()
        far.lab("kill", "all")
        disk.lose_power(rng, keep=rng.choice([0, None]))
        cuts += 1
    assert cuts > 5

    promoted = far.operate(*PROMOTE)
    assert json.loads(promoted.stdout).get("filled") == ["a1"], promoted.stdout
    far.wait_until_whole()
    far.operate("members", "confirm-blocks", "--all", "--ledger", json.loads(promoted.stdout)["id"])
    audit_in(far, books)


def test_a_planned_move_under_load_keeps_every_answer_through_a_power_loss(lab, shim):
    far, books = far_of(lab, shim), Books(lab)
    with books.load():
        wait_until("transfers are answered", lambda: books.settled_at)
        moved = far.operate("standby", "promote", "--planned", "--yes")
        assert moved.returncode == 0, moved.stderr
        lab.cut_power(ALL, random.Random(3))
    lab.each("start", ALL)
    far.wait_until_whole()
    assert not books.client.send(books.new(1)), "the old ledger answers again"
    audit_in(far, books)
