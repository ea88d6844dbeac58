"""An operator's opening is refused, and a retry of that very request, with the same ID, later opens the
account with its balance.

Member 3 is suspended, so an opening with a balance of 5,000 gets `member_suspended`. After the member
is reinstated, the request is sent again. Right: the retry gets the first outcome, as that of a refused
funding does, and creates no money. The control retries while the member is still suspended.
"""

import uuid

from helpers.faults import ACCOUNTS
from helpers.lab import CONTROL, Lab, bug, not_reached, right

with Lab(ACCOUNTS, "--partitions", 2) as lab:

    def ask(path, body):
        return lab.final("operator", "POST", path, body, headers={"Meridian-Ledger": lab.file["id"]})

    def change(action, **terms):
        return {"id": str(uuid.uuid4()), "action": action, **terms}

    opening = {
        "id": str(uuid.uuid4()),
        "accounts": [{"account": "77", "member": 3, "opening_balance": "5000", "overdraft_limit": "0"}],
    }
    funding = change("fund", account="3", amount="5000")
    ask("/v1/changes", change("suspend", member=3))
    first = ask("/v1/accounts", opening)
    (
        first[1].get("results") == ["member_suspended"]
        and ask("/v1/changes", funding)[1].get("outcome") == "refused"
    ) or not_reached(f"they were not both refused: {first}")
    CONTROL or ask("/v1/changes", change("reinstate", member=3))
    again, account = ask("/v1/accounts", opening), lab.final(3, "GET", "/v1/accounts/77")
    print("the funding's retry:", ask("/v1/changes", funding)[1].get("outcome"))
    bug(
        f"the first answer was {first[1]}, the retry's {again[1]}, and the account has {account[1].get('balance')}"
    ) if again != first or account[0] != 404 else right("the retry got the first outcome")
