"""A `MmbId` of another clearing system is taken for the member that has the same number here.

The creditor's agent is member 8 of New Zealand's clearing system. Right: no money is held for this house's
member 8. The control gives that agent a number that the directory lacks.
"""

import uuid

from helpers.hub import ACCOUNTS, Hub, pacs008, status
from helpers.lab import CONTROL, Lab, bug, right

with Lab(ACCOUNTS, "--iso20022") as lab:
    foreign = b"<ClrSysId><Cd>NZNCC</Cd></ClrSysId><MmbId>%d<" % (88 if CONTROL else 8)
    told = status(Hub(lab, 7).send(pacs008(7, 8, 100, str(uuid.uuid4())).replace(b"<MmbId>8<", foreign)))
    bug("the money is held for member 8") if told == "PDNG" else right(told)
