"""Disks that are copied between a recovery's conversion and their first start resume while the mark's store is down.

A wrapper copies each disk, and then runs the unchanged program. The recovered ledger pays 1,000 and raises its
mark. The copies are put back, and the same money is paid again. With --control the store is up.
"""

import shutil
import time

from helpers.faults import ACCOUNTS, must_pay, pay
from helpers.lab import CONTROL, MERIDIAN, Lab, bug, not_reached, right, transfer

with Lab(ACCOUNTS, "--partitions", 2) as lab:
    wrapper = lab.root / "wrapper"
    wrapper.write_text(f"""#!/bin/bash
for word; do [ "$before" = --name ] && name=$word; before=$word; done
[ "$1" = witness ] && name=witness
if [ "$1" = node -o "$1" = witness ] && [ ! -e {lab.root}/copy-$name ]; then
  cp -a {lab.dir}/nodes/$name/data {lab.root}/copy-$name
fi
exec {MERIDIAN} "$@"
""")
    wrapper.chmod(0o755)
    must_pay(lab, transfer(4, 5, 1))
    time.sleep(2)
    lab.do("kill", "all")
    lab.env["MERIDIAN_LAB_PROGRAM"] = str(wrapper)
    if lab.run("recover", "--lost", "b3", "--stopped", "b3", "--yes").returncode:
        not_reached("the recovery failed")
    del lab.env["MERIDIAN_LAB_PROGRAM"]
    lab.do("wipe", "b3")
    lab._tls.clear()
    must_pay(lab, transfer(1, 2, 1000))
    time.sleep(5)

    lab.do("kill", "all")
    for name in ["a1", "a2", "a3", "b1", "b2", "witness"]:
        shutil.rmtree(lab.dir / "nodes" / name / "data")
        (lab.root / f"copy-{name}").rename(lab.dir / "nodes" / name / "data")
    if not CONTROL:
        (lab.dir / "mark").rename(lab.dir / "unmounted")
    lab.do("start", "all")
    if pay(lab, transfer(1, 3, 1000), seconds=15).get("outcome") == "settled":
        bug("the same 1,000 was paid to two banks, under one ledger ID")
    right("the ledger waits")
