"""No record is lost if the nodes and the object stores lose their power while old history is moving."""

import os
import random

import pytest
from disk import FREEZE
from faultlab import ALL, DATA_NODES, SITE_A, Books, Lab, wait_until

# The calls just before which the power is cut, in the order in which a segment meets them.
POINTS = [
    ("fsync", "/object-stores/b/v1/*#*"),
    ("link", "/object-stores/b/v1/*"),
    ("unlink", "/object-stores/b/v1/*#*"),
    ("read", "/object-stores/b/v1/*"),
    ("fsync", "/archive/0/watermark.draft"),
    ("rename", "/archive/0/watermark"),
    ("unlink", "/archive/0/*.packed"),
]
# After a kill, the next process finds files that are not durable yet, and the power is cut only at the end.
FAULTS = ["power loss", "kill"] if "FAULTDISK_CUTS" in os.environ else ["power loss"]


@pytest.mark.parametrize("fault", FAULTS)
def test_power_losses_at_each_step_of_offloading_and_a_recovery_cost_no_record(lab: Lab, fault: str) -> None:
    def has_segment(name: str, number: int) -> bool:
        return bool((lab.disks[name].data / f"archive/0/{number:012}.packed").exists())

    lab.up(1, "--keep-local", "1MB")
    rng, books = random.Random(1), Books(lab)
    books.settle(books.new(2000))
    lab.lab("stop-store", "all")
    while not has_segment("a1", 3):
        lab.operate("bench", "--rate", 30_000, "--batch", 200, "--seconds", 10, "--accounts", 1000)
        assert all(map(lab.is_running, ALL))
    lab.cut_power(ALL, rng)
    lab.lab("start-store", "all")
    for point in POINTS:
        for name in DATA_NODES:
            lab.disks[name].inject(*point, FREEZE)
        lab.each("start", ALL)
        wait_until(f"a node reaches {point}", lambda: any(lab.disks[name].fired() for name in DATA_NODES))
        if fault == "kill":
            lab.each("kill", ALL)
        else:
            print("cut before", point, "and undid", lab.cut_power(ALL, rng, keep=0))
        lab.expect_no_damage()

    for disk in lab.disks.values():
        disk.heal()
    lab.each("start", ALL)
    wait_until("the first segment is deleted", lambda: not any(has_segment(name, 0) for name in DATA_NODES))
    lab.cut_power(ALL, rng, keep=0)
    lab.lab("stop-store", "a")
    recovered = lab.operate("recover", "--lost", "a", "--stopped", "a", "--yes")
    assert recovered.returncode == 0, recovered.stdout + recovered.stderr
    books.settle(books.sent)
    assert not books.wrong
    lab.each("wipe", SITE_A)
    lab.lab("start-store", "a")
    lab.each("start", SITE_A)
    lab.wait_until_whole()
    books.audit()
