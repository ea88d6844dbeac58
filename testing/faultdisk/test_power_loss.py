"""A power loss drops or tears whatever was not fsynced. It must cost no answer, and look like no damage."""

import os
import random
import shutil
import subprocess

import pytest
from disk import FREEZE, IGNORE, Disk
from faultlab import ALL, DATA_NODES, SITE_A, SITE_B, Books, BrokenPromise, Lab, wait_until

# The calls just before which the power is cut.
POINTS = [
    ("fsync", "/log/*.wal"),
    ("write", "/log/*.wal"),
    ("fsync", "/archive/*"),
    ("write", "/archive/*"),
]
CUTS, SEED = int(os.environ.get("FAULTDISK_CUTS", "4")), int(os.environ.get("FAULTDISK_SEED", "1"))


def cut_the_power_under_load(lab, cuts):
    """The first cut takes every machine, and drops all that it may. Later ones keep a random part."""
    rng, books = random.Random(SEED), Books(lab)
    with books.load():
        for cut in range(cuts):
            books.settle(books.new(100))
            victim = rng.choice(DATA_NODES)
            names = (
                ALL
                if cut < len(POINTS)
                else rng.choice([[victim], SITE_A if victim in SITE_A else SITE_B, ALL])
            )
            disk = lab.disks[victim]
            disk.inject(*POINTS[cut % len(POINTS)], FREEZE)
            wait_until("the node reaches the call", disk.fired, gap=0.001)
            print("cut", names, "and undid", lab.cut_power(names, rng, keep=None if cut else 0))
            lab.each("start", names)
            lab.wait_until_whole()
    books.audit()


def test_a_power_loss_costs_no_acknowledged_transfer(lab):
    lab.up(partitions=2)
    cut_the_power_under_load(lab, CUTS)


def test_a_power_loss_while_a_segment_is_made_ready_costs_no_acknowledged_transfer(lab):
    """Every start makes one ready, on a thread of its own, while the node is already writing."""
    lab.up(partitions=2)
    rng, books, disk = random.Random(SEED), Books(lab), lab.disks["a1"]
    points = [("rename", "/log/*.wal"), ("fsync", "/log/*.draft"), ("fsync", "/log/node-state")]
    with books.load():
        for cut in range(max(1, CUTS // 10)):
            lab.cut_power(["a1"], rng)
            disk.inject(*points[cut % len(points)], FREEZE)
            with subprocess.Popen([lab.program, "lab", "start", "a1", "--dir", lab.dir], env=lab.env):
                wait_until("the node reaches the call", disk.fired, gap=0.001)
            lab.cut_power(ALL, rng)
            lab.each("start", ALL)
            lab.wait_until_whole()
    books.audit()


def test_the_same_run_catches_a_log_that_is_not_fsynced(lab):
    lab.up(partitions=2)
    # The nodes stop together, so that their disks go back to one moment and they see no old disk.
    lab.each("kill", ALL)
    for disk in lab.disks.values():
        for slot, path in enumerate(["/log/*.wal", "/log/node-state"], start=1):
            disk.inject("fsync", path, IGNORE, count=2**30, slot=slot)
    # The mark would show the loss and keep the ledger waiting, so these processes raise another one.
    stores = (lab.dir / "mark.json").read_text()
    shutil.copytree(lab.dir / "mark", lab.dir / "other-mark")
    (lab.dir / "mark.json").write_text(stores.replace('"folder": "mark"', '"folder": "other-mark"'))
    lab.each("start", ALL)
    lab.wait_until_whole()
    (lab.dir / "mark.json").write_text(stores)
    with pytest.raises(BrokenPromise):
        cut_the_power_under_load(lab, 1)


def test_a_power_loss_just_after_a_restore_costs_none_of_its_files(lab):
    lab.up(partitions=1)
    backups, host = lab.dir / "backups", lab.dir / "admin-host"
    assert lab.operate("backup", "take", "--to", backups).returncode == 0
    lab.lab("kill", "all")
    (host / "data").mkdir(parents=True)
    disk = Disk(host)
    machines = ["--site-a", "h1,h2,h3", "--site-b", "h4,h5,h6", "--witness", "h7"]
    restore = ["restore", "--from", backups, "--succeeds", lab.dir / "lab.json", "--dir", disk.data / "new"]
    subprocess.run([lab.program, *restore, *machines], env=lab.env | {"FAULTDISK_FOLDER": host}, check=True)

    def files():
        return {it: it.read_bytes() for it in disk.data.rglob("*") if it.is_file()}

    restored = files()
    disk.lose_power(random.Random(1), keep=0)
    kept = files()
    assert [str(it) for it in restored if kept.get(it) != restored[it]] == []


def test_a_power_loss_just_after_the_first_pack_costs_no_bundle(lab: Lab) -> None:
    host = lab.dir / "admin-host"
    (host / "data").mkdir(parents=True)
    disk, env = Disk(host), lab.env | {"FAULTDISK_FOLDER": host}
    machines = ["--site-a", "h1,h2,h3", "--site-b", "h4,h5,h6", "--witness", "h7"]
    subprocess.run([lab.program, "init", "--dir", disk.data, *machines], check=True)
    subprocess.run([lab.program, "pack", "--cluster", disk.data / "cluster.json"], env=env, check=True)

    disk.lose_power(random.Random(1), keep=0)
    assert len(list(disk.data.glob("bundles/*.tar"))) == len(ALL)


def test_a_certificate_that_was_issued_just_before_a_power_loss_can_be_found_to_revoke_it(lab):
    host = lab.dir / "admin-host"
    (host / "data").mkdir(parents=True)
    disk, env = Disk(host), lab.env | {"FAULTDISK_FOLDER": host}
    machines = ["--site-a", "h1,h2,h3", "--site-b", "h4,h5,h6", "--witness", "h7"]
    subprocess.run([lab.program, "init", "--dir", disk.data, *machines], check=True)
    (disk.data / "operator" / "operator.key").unlink()  # The command then asks none of those machines.
    issue = [lab.program, "certs", "issue", "--member", "7", "--cluster", disk.data / "cluster.json"]
    subprocess.run(issue, env=env, check=True)
    handed_over = (disk.data / "members" / "7.pem").read_bytes()

    disk.lose_power(random.Random(1), keep=0)
    assert handed_over in [it.read_bytes() for it in disk.data.glob("issued/*.pem")]


def test_the_first_record_of_a_certificate_is_durable_before_the_holders_files_are_written(lab):
    host = lab.dir / "admin-host"
    (host / "data").mkdir(parents=True)
    disk, env = Disk(host), lab.env | {"FAULTDISK_FOLDER": host}
    machines = ["--site-a", "h1,h2,h3", "--site-b", "h4,h5,h6", "--witness", "h7"]
    subprocess.run([lab.program, "init", "--dir", disk.data, *machines], check=True)
    (disk.data / "issued").rename(host / "issued-elsewhere")
    # The command stops at the holder's certificate, which cannot replace a directory.
    (disk.data / "members" / "7.pem").mkdir(parents=True)
    (disk.data / "operator" / "operator.key").unlink()  # The command then asks none of those machines.
    issue = [lab.program, "certs", "issue", "--member", "7", "--cluster", disk.data / "cluster.json"]
    assert subprocess.run(issue, env=env).returncode != 0
    assert len(list(disk.data.glob("issued/*.pem"))) == 1

    disk.lose_power(random.Random(1), keep=0)
    assert len(list(disk.data.glob("issued/*.pem"))) == 1
