"""A start that salvages a damaged log can lose its power, or meet an error, at any call."""

import errno
import itertools
import os
import random
import re
import shutil
import subprocess
from pathlib import Path
from subprocess import PIPE, STDOUT
from threading import Thread

from disk import FREEZE
from faultlab import Books, wait_until
from log_files import MAGIC, entries_in, written_segments

# The short run cuts the power before each rename. The long one takes about two minutes.
FAULTS = [("rename", FREEZE)]
if "FAULTDISK_CUTS" in os.environ:
    FAULTS += [(op, FREEZE) for op in ("fsync", "write", "mkdir")] + [("write", errno.ENOSPC)]
    FAULTS += [(op, errno.EIO) for op in ("fsync", "write", "rename", "mkdir", "open", "read", "stat")]
    FAULTS += [("truncate", FREEZE), ("truncate", errno.EIO)]


def damage_the_first_entry(log: Path) -> None:
    for segment, written in written_segments(log).items():
        for found in re.finditer(re.escape(MAGIC), written):
            before = entries_in(log)
            with open(segment, "r+b", buffering=0) as file:
                os.pwrite(file.fileno(), b"\xff", found.start())
                if entries_in(log) != before:
                    return
                os.pwrite(file.fileno(), MAGIC, found.start())


def is_frozen(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].startswith("T")


def test_a_salvage_that_is_cut_short_at_any_call_loses_nothing(lab):
    lab.up(partitions=2)
    books, disk, rng = Books(lab), lab.disks["a3"], random.Random(1)
    command = Path(f"/proc/{lab.pid('a3')}/cmdline").read_text().split("\0")[:-1]
    books.settle(books.new(200))
    lab.wait_until_whole()
    lab.cut_power(list(lab.disks), rng, keep=0)
    damage_the_first_entry(disk.data / "log")
    damaged = shutil.copytree(disk.data, lab.dir / "damaged-copy")

    def start():
        """Returns what the node says until it has started, stopped or frozen."""
        said = []
        with subprocess.Popen(command, cwd=lab.dir, env=lab.env, stdout=PIPE, stderr=STDOUT) as node:
            output = node.stdout
            assert output
            reader = Thread(target=lambda: any(said.append(it) or b'"started"' in it for it in output))
            reader.start()
            wait_until("the start ends", lambda: not reader.is_alive() or is_frozen(node.pid), gap=0.002)
            node.kill()
            reader.join()
        return b"".join(said)

    assert b"has been kept" in start()
    expected = entries_in(disk.data / "log")
    assert expected
    for op, action in FAULTS:
        for skip in itertools.count():
            disk.lose_power(rng, keep=0)
            shutil.rmtree(disk.data)
            shutil.copytree(damaged, disk.data)
            disk.inject(op, "*", action, skip=skip)
            said = start()
            if not disk.fired():
                # Today's salvage truncates nothing.
                assert skip or op == "truncate", f"no {op} was seen"
                break
            disk.heal()
            # After an error, the node may be started again on what the cache holds.
            if action != FREEZE and rng.random() < 0.5:
                said += start()
            disk.lose_power(rng)
            last = start()
            case = f"{op} number {skip + 1} got {action}: {(said + last).decode()}"
            assert b'"started"' in last and b"empty disk" not in said + last, case
            assert expected <= entries_in(disk.data / "log"), case
            assert not (disk.data / "up-to-date").exists(), case
