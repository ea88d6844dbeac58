# operations-483: Nobody was paged when the next fault would stop service, and a node's old view raised a page

**Status:** Fixed.

**Found by:** A model acting as a tester, with Prometheus beside a lab. It found the last two by reading.

## How it showed
1. A witness whose disk hung raised only a ticket, after 15 minutes. Losing a site then stopped the ledger.
2. Two dead nodes of one site raised only tickets. Losing the other site then stopped the ledger.
3. A node that was cut off during a grant kept `MeridianOneSiteAlone` pending after the mode was `normal`.
4. One call with a member's new certificate silenced the alert for its old one, which other systems could still be using.
5. A node that answered `/metrics` without its status raised neither `MeridianNodeDown` nor `MeridianNodeNotReady`.

## Cause
No rule read the witness's readiness or a site's replicas. The rules about the whole cluster took the worst view of any node, however old. The expiry was that of a holder's latest certificate.

## Fix
`MeridianWitnessNotReady` and `MeridianSiteTooWeak` page, the second by the new `meridian_ready_replicas`. The rules on the grant, full disks and missing history believe nodes that cannot serve only if no other is left.
The certificates' alert prefers the earliest expiry of those that had a connection in the last hour. A node without a status counts as not ready.

## Test
Four cases in `monitoring/alerts.test.yml`, which failed with the old rules. `the_metrics_show_each_state_in_which_a_site_could_not_take_over` makes the first two faults on a lab, and reads the series that the rules use.
`a_new_certificate_does_not_hide_an_old_one_that_is_in_use`. The new rules were not run in a live Prometheus.

## Cost
The certificates' alert lasts an hour beyond a rotation. A caller whose connections are all too short for a scrape to see is still judged by its latest certificate.
