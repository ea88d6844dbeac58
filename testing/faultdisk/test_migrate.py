"""Cuts the power at every change that `meridian migrate` makes, and makes each of them fail."""

import errno
import itertools
import os
import random
import shutil
import subprocess
from pathlib import Path

import pytest
from disk import FREEZE, Disk
from faultlab import Lab, wait_until
from log_files import records_in

# The short run takes only the oldest, whose migration has every step.
RELEASE = "*" if "FAULTDISK_CUTS" in os.environ else "d1827beb"
FROZEN = sorted(Path(__file__).parents[1].glob(f"frozen/{RELEASE}/seasoned.tar.xz"))
# Their migration changes nothing, so there is nothing to cut off.
HAVE_THIS_FORMAT = ["195606a9", "c7655730", "4702c5b8"]
# It has checkpoints, a fallback and a recovery's plan.
NODE = "b1"


def contents(folder: Path) -> dict[Path, bytes]:
    """The log's records are compared without their random masks. `log/last-write` is never fsynced."""

    def read(file: Path) -> bytes:
        return b"".join(records_in(file)) if file.parent == folder / "log" else file.read_bytes()

    files = (it for it in folder.rglob("*") if it.is_file() and it.name != "last-write")
    return {it.relative_to(folder): read(it) for it in files}


def migrate(lab: Lab, disk: Disk, freezes: bool = False) -> int:
    """Returns the exit status. A process that has frozen is killed."""
    words = [lab.program, "migrate", "--cluster", "lab.json", "--name", NODE]
    with subprocess.Popen(words, cwd=lab.dir, env=lab.env) as process:
        wait_until("it ends", lambda: process.poll() is not None or (freezes and disk.fired()))
        process.kill()
    return process.returncode


@pytest.mark.parametrize("archive", FROZEN, ids=lambda archive: archive.parent.name)
def test_a_migration_that_is_cut_off_anywhere_ends_alike_when_it_is_run_again(
    lab: Lab, archive: Path
) -> None:
    subprocess.run(["tar", "-xf", archive, "lab.json", "sites", f"nodes/{NODE}"], cwd=lab.dir, check=True)
    disk, original, rng = Disk(lab.dir / "nodes" / NODE), lab.dir / "original", random.Random(1)
    shutil.copytree(disk.data, original)
    assert migrate(lab, disk) == 0
    expected = contents(disk.data)
    if expected == contents(original):
        assert archive.parent.name in HAVE_THIS_FORMAT
        return

    # What happens to the call, and how much of what is not durable survives the power loss.
    faults = [(FREEZE, 0), (FREEZE, 0.5), (FREEZE, 1), (errno.EIO, 0)]
    reached = set()
    for op, (action, keep) in itertools.product(["write", "fsync", "rename", "unlink", "mkdir"], faults):
        for skip in itertools.count():
            disk.lose_power(rng, keep=1)
            shutil.rmtree(disk.data)
            shutil.copytree(original, disk.data)
            disk.inject(op, "*", action, skip)
            status = migrate(lab, disk, freezes=action == FREEZE)
            disk.heal()
            if not disk.fired():
                break
            assert status != 0
            reached.add(op)
            disk.lose_power(rng, keep)
            assert migrate(lab, disk) == 0
            disk.lose_power(rng, keep=0)
            is_alike = contents(disk.data) == expected
            assert is_alike, f"after {action} at {op} {skip}"
    assert reached >= {"write", "fsync", "rename"}
