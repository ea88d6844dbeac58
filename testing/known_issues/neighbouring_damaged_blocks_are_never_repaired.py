"""One bit flips in a block of each archive in site a, and in the next block of each archive in site b.
Every block is still intact on three replicas. The record that lies across the two is whole on none, so
no repair ever succeeds, and the status stays `normal`.

The control leaves one intact block between the two.

Needs: cc
"""

import os
import struct
import time

from helpers.disks import DATA, B, Books, DiskLab, say
from helpers.lab import CONTROL, bug, right, until


def flip(name, block):
    with open(lab.data(name) / "archive/0/000000000000.packed", "r+b") as file:
        start, length = struct.unpack("<II", os.pread(file.fileno(), 8, 8 * block))
        at = start + length // 2
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)


with DiskLab("--partitions", 1) as lab:
    books = Books(lab, plain=True)
    books.settle(books.new(20_000))
    time.sleep(1)
    for first in (40, 70, 100):  # A record may end just where a block does, so there are three such places.
        for name in DATA:
            flip(name, first + (name in B) * (1 + CONTROL))
    if until(lambda: lab.run("verify").returncode == 0, 60, 3):
        right("every replica has been repaired")
    say(lab.run("verify").stdout[:300])
    bug(f"no replica is sound after a minute, and the status is {lab.status().get('mode')}")
