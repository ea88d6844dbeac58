"""`settlement report --csv`, the file for the central bank, gives a member another agent than the
directory does.

The directory's `agent` is "a BIC or a MmbId". A MmbId of eight characters whose fifth and sixth are
letters is taken for a BIC, and gains XXX.

With --control the MmbId has digits there.
"""

import csv

from helpers.lab import CONTROL, Lab, bug, not_reached, right
from helpers.regions import must, pay

AGENT = "10020012" if CONTROL else "1002AB12"

with Lab([(1, 7, 100, 0), (2, 8, 0, 0)]) as lab:
    pay(lab, 7, 1, 2, 100) == "settled" or not_reached("the payment did not settle")
    must(lab, "cutoff", "take")
    (lab.root / "banks.csv").write_text(f"member,agent,iban,account\n7,ALFADEFFXXX,,1\n8,{AGENT},,2\n")
    report = lab.run("settlement", "report", 1, "--directory", lab.root / "banks.csv", "--csv")
    print(report.stdout, report.stderr)
    agents = {row["member"]: row["agent"] for row in csv.DictReader(report.stdout.splitlines())}
    if agents["8"] != AGENT:
        bug(f"the directory says {AGENT}, and the central bank is told to pay {agents['8']}")
    right("the agent is the directory's")
