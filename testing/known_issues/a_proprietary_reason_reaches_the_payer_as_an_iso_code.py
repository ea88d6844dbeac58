"""A payee rejects a pacs.008 with a reason of its own, and the payer is told that as one of ISO's codes.

Right: the payer's report does not have it in `Cd`. The control's reason is too long for the ledger to keep.
"""

import uuid

from helpers.hub import ACCOUNTS, Hub, field, original, pacs002, pacs008, status
from helpers.lab import CONTROL, Lab, bug, not_reached, right

with Lab(ACCOUNTS, "--iso20022") as lab:
    uetr = str(uuid.uuid4())
    payment, reason = pacs008(7, 8, 100, uetr), "OUR-OWN" if CONTROL else "AC04"
    Hub(lab, 7).send(payment)
    Hub(lab, 8).send(pacs002(original(uetr), "RJCT", reason).replace(b"Cd>", b"Prtry>"))
    told = Hub(lab, 7).send(payment)
    if not status(told).startswith("RJCT"):
        not_reached(status(told))
    bug(status(told)) if field(told[1], "Rsn/Cd") == reason else right(status(told))
