"""The replacement of the root shuts out a member that uses release 8's command, although it has done all
that is asked of it.

The member has the new ca.pem and a certificate of the new root. That command reads only the first root
in ca.pem, so it reaches no node once the nodes' certificates are rotated, and no step warns of that. It
needs OLD_MERIDIAN. A fix may refuse a step, or order the roots so that the member is served. With
--control the member has this release's command.

Needs: release-8
"""

from helpers.lab import CONTROL, MERIDIAN, Lab, bug, not_reached, right, transfer
from helpers.releases import ALL, OLD, run

with Lab([(100, 1, 5000, 0), (200, 2, 5000, 0)], program=OLD) as lab:
    lab.do("down")
    lab.program = MERIDIAN
    lab.do("up")
    pays = lambda: run(
        lab,
        MERIDIAN if CONTROL else OLD,
        "transfer",
        "--member",
        1,
        "--debit",
        100,
        "--credit",
        200,
        "--amount",
        1,
        "--id",
        transfer(1, 2, 3)["id"],
    )
    if pays().returncode:
        not_reached("the member cannot pay after the migration")
    steps = [
        ["authority", "add"],
        ["authority", "switch"],
        ["rotate", "--operator", "operator", "--member", 1],
        *[["rotate", "--node", name] for name in ALL],
    ]
    for step in steps:
        if (done := run(lab, MERIDIAN, "certs", *step)).returncode:
            (not_reached if CONTROL else right)(f"{step} was refused: {done.stdout}{done.stderr}")
        if (paid := pays()).returncode and (paid := pays()).returncode:
            bug(f"after `certs {' '.join(map(str, step))}` the member cannot pay: {paid.stderr.strip()}")
    right("the member paid after each step")
