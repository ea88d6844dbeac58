"""A power loss while a checkpoint is written or copied must cost no answer, and look like no damage."""

import random
import subprocess

from disk import FREEZE
from faultlab import ALL, SITE_A, SITE_B, Books, wait_until

# Opening this many accounts calls for a checkpoint on every node.
OPENED = 1_000_000
# The calls of a copy just before which the power is cut, and how many of each are let through first.
POINTS = [
    ("write", "/archive/*", 3),
    ("write", "/checkpoints/*.fetched", 3),
    ("fsync", "/checkpoints/*.fetched", 1),
    ("rename", "/fallback/*/log", 0),
    ("rename", "/checkpoints/*", 0),
]


def open_accounts(lab, batch):
    path = lab.dir.with_name("more.csv")
    numbers = range(batch * OPENED, (batch + 1) * OPENED)
    rows = "".join(f"{it},1,{it * 7919 % 10**9},{it % 1000}\n" for it in numbers)
    path.write_text("account,member,opening_balance,overdraft_limit\n" + rows)
    opened = lab.operate("accounts", "import", path)
    assert opened.returncode == 0, opened.stderr


def have_checkpoints(lab, names, file):
    return all((lab.disks[name].data / "checkpoints" / file).exists() for name in names)


def has_replaced(lab, name, inode):
    lowest = lab.disks[name].data / "checkpoints/0"
    return have_checkpoints(lab, [name], "0.1") or lowest.stat().st_ino != inode


def test_power_losses_while_an_increment_is_stored_and_then_copied_cost_no_acknowledged_transfer(lab):
    lab.up(partitions=1)
    rng, books = random.Random(1), Books(lab)
    with books.load(threads=1):
        open_accounts(lab, 1)
        wait_until("every node has a checkpoint", lambda: have_checkpoints(lab, SITE_A + SITE_B, "0"))
        lab.cut_power(SITE_B, rng)

        first = (lab.disks["a3"].data / "checkpoints/0").stat().st_ino
        lab.disks["a3"].inject("fsync", "/checkpoints/*.draft", FREEZE, skip=1)
        open_accounts(lab, 2)
        wait_until("a3 is writing an increment", lab.disks["a3"].fired)
        wait_until("the others have theirs", lambda: have_checkpoints(lab, ["a1", "a2"], "0.1"))
        # A start loads no entries from before its checkpoint, so site B will have to copy.
        lab.cut_power(SITE_A, rng)
        lab.each("start", SITE_A)
        books.settle(books.new(100))
        # It writes its increment again, or it has fallen behind meanwhile and copies a whole image.
        wait_until("a3 has a later checkpoint", lambda: has_replaced(lab, "a3", first))
        lab.cut_power(["a3"], rng)
        lab.each("start", ["a3"])

        disk = lab.disks["b1"]
        for op, path, skip in POINTS:
            disk.inject(op, path, FREEZE, skip=skip)
            with subprocess.Popen([lab.program, "lab", "start", "b1", "--dir", lab.dir], env=lab.env):
                wait_until(f"b1 reaches {op} {path}", disk.fired, gap=0.001)
            print("cut b1 at", op, path, "and undid", lab.cut_power(["b1"], rng))
        lab.each("start", SITE_B)
        lab.wait_until_whole()
        lab.cut_power(ALL, rng, keep=0)
        lab.each("start", ALL)
        lab.wait_until_whole()
    books.audit()
