"""A start that salvages a damaged log can lose its power, or meet an error, at any call."""

import errno
import itertools
import os
import random
import shutil
import struct
import subprocess
import zlib
from pathlib import Path
from subprocess import PIPE, STDOUT
from threading import Thread

from disk import FREEZE
from faultlab import Books, wait_until

# These repeat log/record.rs in the store.
MAGIC, ENTRY = b"\xf3MRDlog\x01", 0
# The short run cuts the power before each rename. The long one takes about two minutes.
FAULTS = [("rename", FREEZE)]
if "FAULTDISK_CUTS" in os.environ:
    FAULTS += [(op, FREEZE) for op in ("fsync", "write", "mkdir")] + [("write", errno.ENOSPC)]
    FAULTS += [
        (op, errno.EIO) for op in ("fsync", "write", "rename", "mkdir", "open", "read", "stat", "truncate")
    ]


def entries_in(folder):
    """Each intact entry of a log, without the number of the write that stored it."""
    found = set()
    for file in folder.glob("*.raftlog"):
        for rest in file.read_bytes().split(MAGIC)[1:]:
            length, checksum = struct.unpack("<2I", rest[:8].ljust(8))
            if zlib.crc32(body := rest[8 : 8 + length]) == checksum:
                mask = (body[:8] * length)[: length - 8]
                plain = (int.from_bytes(body[8:]) ^ int.from_bytes(mask)).to_bytes(length - 8)
                labelled = plain[next(at for at, byte in enumerate(plain) if byte < 128) + 1 :]
                found |= {labelled} if labelled[0] == ENTRY else set()
    return found


def is_frozen(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].startswith("T")


def test_a_salvage_that_is_cut_short_at_any_call_loses_nothing(lab):
    lab.up(partitions=2)
    books, disk, rng = Books(lab), lab.disks["a3"], random.Random(1)
    command = Path(f"/proc/{lab.pid('a3')}/cmdline").read_text().split("\0")[:-1]
    books.settle(books.new(200))
    lab.wait_until_whole()
    lab.cut_power(list(lab.disks), rng, keep=0)
    [log_file] = disk.data.glob("log/*.raftlog")
    with open(log_file, "r+b") as file:
        os.pwrite(file.fileno(), b"\xff", 73)  # The length of the first batch.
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
                assert skip, f"no {op} was seen"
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
