"""A disk error stops its node. Once the error has passed, the node has all that it had before."""

import errno
import itertools
import random
import subprocess
from pathlib import Path
from subprocess import PIPE, STDOUT

from disk import EVICT, Disk
from faultlab import Books, wait_until
from log_files import entries_in, written_segments


def fail_an_fsync(lab, books, path):
    """Fails one fsync of the learner a3, which then stops. The pages stay in the cache."""
    disk = lab.disks["a3"]
    disk.inject("large-fsync", path, errno.EIO)
    wait_until("the fsync fails", lambda: books.settle(books.new(1000)) or disk.fired())
    wait_until("the node stops", lambda: not lab.is_running("a3"))
    lab.lab("kill", "a3")
    assert disk.lost_pages()


def test_a_restart_after_a_failed_fsync_leaves_no_hole_in_the_log(lab):
    lab.up(partitions=1)
    books = Books(lab)
    fail_an_fsync(lab, books, "/log/*.wal")
    # The start can read the lost pages only through the first descriptor that it opens.
    lab.disks["a3"].inject("open", "/log/*.wal", EVICT, skip=1)
    lab.lab("start", "a3")
    books.settle(books.new(1000))
    lab.wait_until_whole()

    lab.cut_power(["a3"], random.Random(1), keep=0)
    lab.lab("start", "a3")
    lab.wait_until_whole()
    books.audit()


def test_a_restart_after_a_failed_fsync_leaves_no_hole_in_the_archive(lab):
    lab.up(partitions=1)
    fail_an_fsync(lab, Books(lab), "/archive/*.packed")
    lab.lab("start", "a3")
    lab.wait_until_whole()
    lab.lab("kill", "a3")
    assert lab.disks["a3"].lost_pages() == 0, "a checkpoint would now cover records that are not on the disk"


def test_a_backup_that_is_run_again_after_a_failed_fsync_is_whole_on_the_disk(lab):
    lab.up(partitions=1)
    host = lab.dir / "admin-host"
    (host / "data").mkdir(parents=True)
    disk, env = Disk(host), lab.env | {"FAULTDISK_FOLDER": host}
    take = [lab.program, "backup", "take", "--to", disk.data / "backups", "--cluster", lab.dir / "lab.json"]
    disk.inject("fsync", "*.records", errno.EIO)
    assert subprocess.run(take, env=env).returncode != 0 and disk.lost_pages()
    subprocess.run(take, env=env, check=True)

    disk.lose_power(random.Random(1), keep=0)
    checked = lab.operate("backup", "check", disk.data / "backups")
    assert checked.returncode == 0, checked.stdout


def test_a_recovery_that_is_run_again_after_a_failed_fsync_gives_no_new_id_to_an_old_log(lab):
    lab.up(partitions=1)
    lab.lab("kill", "all")
    disk, env = lab.disks["b1"], lab.env | {"FAULTDISK_FOLDER": lab.dir / "nodes" / "b1"}
    recover = [lab.program, "recover", "--lost", "a", "--yes", "--cluster", lab.dir / "lab.json"]
    # The first renaming seals the directory. The second would give it the new ID.
    disk.inject("rename", "/identity*", errno.EIO, skip=1, slot=1)
    has_lost_pages = False
    # Each is tried twice, because a run that has written the last write again saves the next one an fsync.
    for skip in sorted([*range(50)] * 2):
        disk.inject("fsync", "/log/*.wal", errno.EIO, skip=skip, count=100)
        assert subprocess.run(recover, env=env, capture_output=True).returncode != 0
        if disk.fired(slot=1):
            break
        has_lost_pages = disk.lost_pages() > 0
    assert disk.fired(slot=1) and has_lost_pages

    converted = written_segments(disk.data / "log")
    disk.lose_power(random.Random(1), keep=0)
    is_kept = written_segments(disk.data / "log") == converted
    assert is_kept, "the node would start on the old ledger's log"


def test_no_passing_error_during_a_start_is_taken_for_damage(lab):
    lab.up(partitions=1)
    books, disk = Books(lab), lab.disks["a3"]
    command = Path(f"/proc/{lab.pid('a3')}/cmdline").read_text().split("\0")[:-1]
    books.settle(books.new(20_000))  # Enough that the log takes several reads.
    lab.wait_until_whole()
    lab.lab("kill", "all")
    logged = entries_in(disk.data / "log")

    def try_to_start():
        """Runs the node itself, because `meridian lab start` takes a second to notice a failure."""
        with subprocess.Popen(command, cwd=lab.dir, env=lab.env, stdout=PIPE, stderr=STDOUT) as node:
            output = node.stdout
            assert output
            any(b'"started"' in line for line in output)
            node.kill()

    # A refused thread stays refused, as under a low limit. The other errors happen once.
    errors = [
        ("read", "/log*", errno.EIO, 1),
        ("stat", "/log*", errno.ENOMEM, 1),
        ("thread", "*", errno.EAGAIN, 1000),
    ]
    for op, path, error, count in errors:
        # The threads after these are started once the log has been read.
        for skip in range(12) if op == "thread" else itertools.count():
            disk.inject(op, path, error, skip=skip, count=count)
            try_to_start()
            assert not disk.set_aside(), f"{op} number {skip + 1}"
            assert logged <= entries_in(disk.data / "log"), f"{op} number {skip + 1}"
            if not disk.fired():
                assert skip, f"no {op} was seen"
                break
    disk.heal()
    lab.lab("start", "all")
    lab.wait_until_whole()
    books.audit()


def test_an_archive_file_that_stays_unreadable_is_not_repaired_without_end(lab):
    lab.up(partitions=1)
    books = Books(lab)
    books.settle(books.new(30_000))

    def size(name):
        return sum(file.stat().st_blocks for file in (lab.disks[name].data / "archive").rglob("*.packed"))

    lab.disks["a3"].inject("read", "/archive/0/000000000000.packed", errno.EIO, count=2**30)
    log = lab.dir / "logs" / "a3.log"
    wait_until("it has tried twice", lambda: log.read_text().count("repaired the archive") >= 2, gap=0.2)
    assert log.read_text().count("although it has just been repaired") >= 2
    assert size("a3") <= 4 * size("a2")
