"""Under the two-person rule, one `treasury` operator suspends every member, and lifts a colleague's
restrictions.

Right: it can do neither. With --control it tries only what the rule covers: resuming a member's debits.
"""

from helpers.lab import CONTROL, Lab, bug, not_reached, right
from helpers.operators import issue, must, named, new_id, settles

MEMBERS = range(1, 21)
with Lab([(member * 10, member, 1000, 0) for member in MEMBERS], "--partitions", 2) as lab:
    issue(lab, "first", "treasury"), issue(lab, "second", "treasury")
    must(lab.run("approvals", "on", "--id", new_id()), "approvals on")
    change = lambda who, action, **terms: lab.final(
        who, "POST", "/v1/changes", {"id": new_id(), "action": action, **terms}, headers=named(lab)
    )[0]
    pairs = (
        [("stop_debits", "resume_debits", {"member": 7})]
        if CONTROL
        else [("suspend", "reinstate", {"member": 7}), ("block", "unblock", {"account": "70"})]
    )
    found = []
    for restriction, lifting, terms in pairs:
        (change("first", restriction, **terms) == 200 and not settles(lab)) or not_reached(
            "the restriction is not in force"
        )
        print(lifting, "by one operator:", change("second", lifting, **terms))
        found += [f"lifted a colleague's {restriction}"] * settles(lab)
    if not CONTROL:
        [change("second", "suspend", member=member) for member in MEMBERS]
        members = lab.final("operator", "GET", "/v1/members")[1]["members"]
        found += [f"suspended all {len(members)} members"] * all(
            it["status"] == "suspended" for it in members
        )
    bug(f"one operator alone has {', '.join(found)}") if found else right("one operator could not")
