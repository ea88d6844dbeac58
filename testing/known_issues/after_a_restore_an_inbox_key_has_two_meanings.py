"""After a restore, an ISO 20022 inbox gives `RJCT` under the `key` of an earlier `ACSC`.

The items' `event` differs, so only a hub that still compares by `key` is misled. Right: no key stands for two
outcomes. The control takes the backup last, so that the restore loses nothing.
"""

import uuid

from helpers.hub import ACCOUNTS, Hub, field, original, pacs002, pacs008, settings, status
from helpers.lab import CONTROL, Lab, bug, not_reached, right


def endings(hub: Hub) -> dict[str, str]:
    return {it["key"]: field(it["xml"], "TxSts") for it in hub.drain()}


with Lab(ACCOUNTS, "--iso20022") as lab:
    settings(lab, timeout_seconds=600)
    uetr, backups = str(uuid.uuid4()), lab.root / "backups"
    Hub(lab, 7).send(pacs008(7, 8, 10_000, uetr))
    if not CONTROL:
        lab.run("backup", "take", "--to", backups, check=True)
    Hub(lab, 8).send(pacs002(original(uetr)))
    before = endings(Hub(lab, 7))
    if CONTROL:
        lab.run("backup", "take", "--to", backups, check=True)
    lab.do("restore", "--from", backups)
    lab.run("members", "confirm-blocks", "--all", "--ledger", lab.file["id"], check=True)
    print(status(Hub(lab, 8).send(pacs002(original(uetr), "RJCT"))))
    after = endings(Hub(lab, 7))
    if not before or not after:
        not_reached("an inbox lacks the end of the hold")
    changed = [key for key in before.keys() & after.keys() if before[key] != after[key]]
    bug(f"{before} became {after}") if changed else right("every key kept its meaning")
