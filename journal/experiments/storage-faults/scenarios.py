"""Storage faults under load. Usage: scenarios.py PROGRAM NEW_FOLDER SCENARIO SEED [OLD_PROGRAM]"""

import errno
import json
import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

from rig import COUNTS, Record, alarms, logged, must, say, verify, watchdog, whole

# isort: split
from disk import FREEZE  # type: ignore[import-not-found]
from faultlab import ALL, DATA_NODES, SITE_A, SITE_B, Lab, build_shim, wait_until  # type: ignore[import-not-found]


def reach(lab, names, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if hit := [it for it in names if lab.disks[it].fired()]:
            return hit[0]
        time.sleep(0.002)


def arm(lab, names, op, path, action=FREEZE, skip=0):
    for name in names:
        lab.disks[name].inject(op, path, action, skip=skip)


def disarm(lab):
    for disk in lab.disks.values():
        disk.heal()


def is_frozen(lab, name):
    return lab.is_running(name) and ") T " in Path(f"/proc/{lab.pid(name)}/stat").read_text()


def without_gaps(lab):
    """A gap's file stays once the watermark has passed it, so the logs are asked too."""

    def has_gap(name):
        data = lab.dir / "nodes" / name / "data"
        news = logged("fetching|has been copied", [lab.dir / f"logs/{name}.log"])
        return (data / "archive/0/gap").exists() and not (news and "copied" in news[-1])

    wait_until("no gap is left", lambda: not any(map(has_gap, DATA_NODES)), gap=0.3)


def cut(lab, rng, names, why):
    disarm(lab)
    # Another node may have reached the same call meanwhile.
    names = [*names, *(it for it in lab.disks if it not in names and is_frozen(lab, it))]
    say("cut", ",".join(names), why, dict(lab.cut_power(names, rng)))
    COUNTS["power cuts"] += 1
    lab.each("start", names)


def power(lab, record, rng):
    """Power losses at the calls of packing, of checkpoints and of the index. None may look like damage."""
    lab.up(1)
    points = [
        ("write", "/archive/*.segment"), ("fsync", "/archive/*.segment"), ("*fsync", "/archive/*.packed"),
        ("write", "/archive/*.packed"), ("unlink", "/archive/*.segment"), ("rename", "/checkpoints/*"),
        ("rename", "/index/*"), ("*fsync", "/checkpoints/*"), ("fsync", "/archive/0"), ("write", "/index/*"),
    ]  # fmt: skip
    with record.running(20_000):
        for point in rng.sample(points, len(points)) + points[:4]:
            arm(lab, DATA_NODES, point[0], point[1], skip=rng.randrange(2))
            hit = reach(lab, DATA_NODES, 12)
            names = rng.choice([[hit], SITE_A if hit in SITE_A else SITE_B, ALL, ALL]) if hit else ALL
            cut(lab, rng, names, (point, hit))
            if rng.random() < 0.4:
                victim = rng.choice([it for it in names if it != "witness"])
                lab.cut_power([victim], rng)
                during = rng.choice(["write", "*fsync", "truncate"]), "/archive/*"
                arm(lab, [victim], during[0], during[1], skip=rng.randrange(4))
                starting = subprocess.Popen(
                    [lab.program, "lab", "start", victim, "--dir", lab.dir],
                    env=lab.env,
                    stdout=subprocess.DEVNULL,
                )
                hit = reach(lab, [victim], 3)
                starting.kill()
                starting.wait()
                cut(lab, rng, [victim], ("while starting", during, hit))
            lab.wait_until_whole()
            assert not record.wrong
    record.check(0.1)
    verify(lab)


def damage_file(rng, data):
    kind = rng.choice(
        ["archive/*/*.packed"] * 4 + ["archive/*/*.segment"] * 2 + ["index/*/*.run", "checkpoints/*"]
    )
    paths = [it for it in data.glob(kind) if it.stat().st_size]
    if not paths:
        return None
    path = rng.choice([rng.choice(paths), max(paths)])
    size, how = path.stat().st_size, rng.choice(["bit", "bit", "bit", "sector", "noise", "cut", "delete"])
    at = rng.choice(
        [rng.randrange(size), rng.randrange(min(size, 16384)), size - 1 - rng.randrange(min(size, 9000))]
    )
    with open(path, "r+b") as file:
        if how == "bit":
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1 << rng.randrange(8)]), at)
        elif how in ("sector", "noise"):
            at -= at % 512
            os.pwrite(file.fileno(), (bytes(512) if how == "sector" else rng.randbytes(512))[: size - at], at)
        elif how == "cut":
            file.truncate(at)
        else:
            path.unlink()
    COUNTS["damaged files"] += 1
    return how, str(path.relative_to(data)), at, size


def damage_rounds(lab, record, rng, rounds):
    with record.running(5000):
        for _ in range(rounds):
            names = [rng.choice(SITE_A), rng.choice(SITE_B)]
            lab.each("kill", names)
            for name in names:
                lab.disks[name].lose_power(rng, 1)
                say(name, [damage_file(rng, lab.disks[name].data) for _ in range(3)])
            lab.each("start", names)
            whole(lab)
            without_gaps(lab)
            verify(lab, tries=12)
            assert not record.wrong


def flips(lab, record, rng):
    """One node of each site is damaged in each round."""
    lab.up(1)
    record.fill(450_000)
    damage_rounds(lab, record, rng, 12)
    record.check(0.1)
    verify(lab)


def fetches(lab):
    return len(logged("fetching", lab.dir.glob("logs/b?.log")))


def rejoin(lab, record, rng):
    """A site copies, and loses its power while it does. The other is then destroyed during a copy."""
    lab.up(1)
    record.fill(150_000)
    lab.cut_power(SITE_B, rng)
    with record.running(3000):
        while not (lab.disks["a1"].data / "archive/0/000000000024.packed").exists():
            lab.operate("bench", "--rate", 100_000, "--batch", 500, "--seconds", 8, "--accounts", 10_000)
        must(lab.lab("degrade", "a:b", "--mbit", 400))
        lab.each("start", SITE_B)
        for op, path, skip in [("write", "/archive/*.packed", 30), ("*fsync", "/archive/*.packed", 10)]:
            arm(lab, SITE_B, op, path, skip=skip)
            cut(lab, rng, SITE_B, (op, path, reach(lab, SITE_B, 15), fetches(lab)))
        time.sleep(1)
        say(fetches(lab), "fetches;", lab.operate("status").stdout)
        assert fetches(lab), "this run has missed its case"
        lab.each("wipe", SITE_A)
        must(lab.lab("heal"))
        before, began = len(record.settled_at), time.monotonic()
        while len(record.settled_at) < before + 6000 and time.monotonic() < began + 90:
            time.sleep(0.1)
        say(lab.operate("status").stdout)
    if len(record.settled_at) < before + 6000:
        say(must(lab.operate("recover", "--lost", "a", "--stopped", "a", "--yes")).stdout[-900:])
    record.check()
    lab.each("start", SITE_A)
    whole(lab)
    without_gaps(lab)
    record.check(0.15)
    verify(lab)


def gap_fsync(lab, record, rng):
    """An fsync fails while old records are copied into a gap. The power is cut once that has closed."""
    lab.up(1)
    record.fill(1_000_000, 60_000)
    disk = lab.disks["a3"]
    with record.running(500):
        for skip in (3, 9):
            lab.lab("wipe", "a3")
            disk.lose_power(rng, 1)
            disk.inject("*fsync", "/archive/0/000000000000.packed", errno.EIO, skip=skip)
            lab.lab("start", "a3")
            wait_until("the node has stopped", lambda: disk.fired() and not lab.is_running("a3"))
            assert (disk.data / "archive/0/gap").exists(), "this run has missed its case"
            say("has a gap:", (disk.data / "archive/0/gap").exists(), "lost pages:", disk.lost_pages())
            lab.lab("start", "a3")
            whole(lab)
            wait_until("the gap is closed", lambda: not (disk.data / "archive/0/gap").exists())
            lab.lab("kill", "a3")
            assert not disk.lost_pages(), "the gap has closed over records that are not on the disk"
            cut(lab, rng, ["a3"], "after the gap has closed")
            whole(lab)
            verify(lab)
    record.check(0.2)


def gaps(lab, record, rng, rounds=3):
    """Emptied nodes lose their power while they copy old records."""
    with record.running(5000):
        for _ in range(rounds):
            name = rng.choice(DATA_NODES)
            lab.lab("wipe", name)
            lab.disks[name].lose_power(rng, 1)
            lab.lab("start", name)
            for _ in range(3):
                point = rng.choice(
                    [
                        ("write", "/archive/*.packed", 60),
                        ("*fsync", "/archive/*", 12),
                        ("rename", "/archive/*", 2),
                        ("write", "/archive/*.segment", 6),
                        ("write", "/index/*", 4),
                    ]
                )
                arm(lab, [name], point[0], point[1], skip=rng.randrange(point[2]))
                hit = reach(lab, [name], 3)
                cut(
                    lab,
                    rng,
                    [name],
                    (point, hit, "gap" * len(list(lab.disks[name].data.glob("archive/*/gap")))),
                )
            whole(lab)
            without_gaps(lab)
            verify(lab)


def objects(lab, record, rng):
    lab.up(1, "--keep-local", "70MB")
    record.fill(650_000)
    gaps(lab, record, rng, 1)
    say(sorted(it.name for it in lab.disks["a1"].data.glob("archive/0/*")))
    damage_rounds(lab, record, rng, 4)
    for left in (0,):
        with record.running(20_000):
            must(lab.lab("fill-disk", "all", "--leave-mb", left))
            time.sleep(6)
            say(
                "full disks; running:",
                [it for it in ALL if lab.is_running(it)],
                "verify:",
                lab.operate("verify", "--wait", 2).returncode,
            )
            must(lab.lab("repair"))
            lab.each("start", ALL)
            whole(lab)
    record.check(0.3)
    verify(lab)


def migrated(lab, record, rng):
    """An earlier release's ledger is migrated, written to, damaged, backed up and restored."""
    new, lab.program = lab.program, sys.argv[5]
    lab.up(1)
    record.fill(480_000)
    backups = lab.dir / "backups"
    must(lab.operate("backup", "take", "--to", backups, "--mb-per-s", 200))
    with record.running(10_000):
        time.sleep(1)
        lab.cut_power(ALL, rng)
    must(lab.lab("down"))
    lab.program = new
    for name in ALL:
        must(lab.operate("migrate", "--name", name))
    must(lab.lab("up"))
    record.check(0.1)
    with record.running(20_000):
        for _ in range(3):
            time.sleep(rng.uniform(0.5, 3))
            cut(lab, rng, ALL, "after the migration")
            lab.wait_until_whole()
    say(sorted(it.name for it in lab.disks["a1"].data.glob("[aic][rnh]*/**/*")))
    record.fill(350_000)
    say(sorted(it.name for it in lab.disks["a1"].data.glob("[aic][rnh]*/**/*")))
    record.check(0.2)
    verify(lab)
    damage_rounds(lab, record, rng, 4)
    gaps(lab, record, rng, 2)
    record.check(0.1)
    must(lab.operate("backup", "take", "--to", backups, "--mb-per-s", 200))
    say(must(lab.operate("backup", "check", backups)).stdout)
    must(lab.lab("restore", "--from", backups))
    lab.addresses = {it["name"]: it["api"] for it in json.loads((lab.dir / "lab.json").read_text())["nodes"]}
    record.in_new_ledger(lab)
    record.check(0.2)
    verify(lab)


def standby(lab, record, rng):
    """The standby crosses segments and loses its power, and is then held to every answer."""
    from test_standby import catch_up, far_of, machine  # type: ignore[import-not-found]

    far = far_of(lab, lab.env["LD_PRELOAD"])
    points = [
        ("unlink", "/archive/*", 1),
        ("*fsync", "/archive/*.packed", 5),
        ("*fsync", "/archive/*.segment", 5),
        ("write", "/archive/*", 30),
        ("rename", "/index/*", 1),
    ]
    with record.running(20_000):
        for op, path, skip in points * 2:
            arm(far, ["a1"], op, path, skip=rng.randrange(skip))
            cut(far, rng, ["a1"], (op, path, reach(far, ["a1"], 10)))
            catch_up(far)
    record.check(0)
    catch_up(far)
    say(machine(far))
    lab.lab("wipe", "all")
    far.cut_power(["a1"], rng, keep=0)
    promoted = json.loads(
        must(far.operate("standby", "promote", "--stopped", "a,b", "--yes", "--json")).stdout
    )
    whole(far)
    far.operate("members", "confirm-blocks", "--all", "--ledger", promoted["id"])
    record.in_new_ledger(far)
    record.check(0.2)
    without_gaps(far)
    verify(far)


def main(program, folder, scenario, seed):
    (folder / "lab").mkdir(parents=True)
    lab = Lab(program, folder / "lab", build_shim(folder))
    record = Record(lab)
    with watchdog(lab):
        try:
            globals()[scenario](lab, record, random.Random(seed))
        except BaseException:
            say(lab.operate("status").stdout)
            raise
        finally:
            say(len(record.sent), "transfers;", len(record.wrong), "wrong;", dict(COUNTS))
            for line, count in alarms(lab).most_common(25):
                print(count, line)
    shutil.rmtree(folder)
    say("passed")


main(sys.argv[1], Path(sys.argv[2]), sys.argv[3], int(sys.argv[4]))
