"""A restore makes a ledger that trusts a retired root, although the backup itself shows that the root was
retired.

The root is replaced by the manual's steps, and a backup is taken afterwards. The admin host is then
lost, so the restore succeeds the vault's copy of the cluster's files, whose ca.pem is that of step 2.
Member 2's certificate of the old root was shut out by the retirement, and reads the restored ledger.
With --control the vault has the last ca.pem.
"""

import shutil
import subprocess
import time

from helpers.lab import CONTROL, MERIDIAN, Lab, bug, not_reached, right
from helpers.releases import ALL, run

with Lab([(100, 1, 5000, 0), (200, 2, 5000, 0)]) as lab:

    def must(*words):
        if (done := run(lab, MERIDIAN, *words)).returncode:
            not_reached(f"{words}: {done.stdout}{done.stderr}")

    vault, new = lab.root / "vault", lab.root / "new"
    vault.mkdir()
    must("certs", "authority", "add"), must("certs", "authority", "switch")
    for name in ("sites", "authority"):
        shutil.copytree(lab.dir / name, vault / name)
    for name in ("lab.json", "ca.pem"):
        shutil.copy(lab.dir / name, vault)
    must(
        "certs",
        "rotate",
        "--operator",
        "operator",
        "--member",
        1,
        *[word for name in ALL for word in ("--node", name)],
    )
    must("certs", "authority", "retire", "--force")
    if CONTROL:
        shutil.copy(lab.dir / "ca.pem", vault)
    time.sleep(7)
    if lab.final(1, "GET", "/v1/accounts/100")[0] != 200 or lab.call(2, "GET", "/v1/accounts/200")[0] == 200:
        not_reached("the old root is not retired")
    must("backup", "take", "--to", "backups")
    lab.do("down")
    at = [f"{node['api']}/{node['peer']}" for node in lab.file["nodes"]]
    done = run(
        lab,
        MERIDIAN,
        "restore",
        "--from",
        "backups",
        "--succeeds",
        vault / "lab.json",
        "--signer",
        lab.dir / "operator/operator.pem",
        "--dir",
        new,
        "--site-a",
        ",".join(at[:3]),
        "--site-b",
        ",".join(at[3:6]),
        "--witness",
        at[6],
    )
    if done.returncode:
        (not_reached if CONTROL else right)(f"the restore was refused: {done.stderr}")
    nodes = [
        subprocess.Popen(
            [
                MERIDIAN,
                "witness" if name == "witness" else "node",
                "--cluster",
                new / "cluster.json",
                "--name",
                name,
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            env={**lab.env, "MERIDIAN_CLOCK_SYNCHRONIZED": "/"},
        )
        for name in ALL
    ]
    try:
        if lab.final(1, "GET", "/v1/accounts/100")[0] != 200:
            not_reached("the restored ledger does not serve")
        status, account = lab.final(2, "GET", "/v1/accounts/200", seconds=5)
    finally:
        [(node.kill(), node.wait()) for node in nodes]
    if status == 200:
        bug(f"a certificate of the retired root works again: {account}")
    right("the retired root stays retired")
