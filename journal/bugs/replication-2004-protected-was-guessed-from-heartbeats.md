# replication-2004: "Protected" was guessed from heartbeats

**Status:** Fixed, by [decision 2010](../decisions/2010-a-lone-site-stops-before-its-witness-is-full.md).

**Found by:** Three models, at `ee03c792`, on real processes.

**How it showed.** The status was wrong in five ways.

- It called a site unprotected if the other had lost the witness before it died.
- It called a site protected after all the other's machines had been replaced.
- It called a site protected beside an empty witness that could not rejoin.
- It promised a handover beside a witness that had not rejoined.
- It said that a site was not the heir while that site was still pulling the entry that named it.

**Cause.** The witness compared its own stored position, which an empty disk has forgotten, with the other site's last heartbeats, however old. Data nodes repeated its last report, however old.

**Fix.** The witness stores with its entries whether the other site has what comes before them, and changes that only on evidence. It needs the entries up to its vote floor too. A node that does not reach the witness reports no protection.

**Test.** `site_is_protected_although_the_other_lost_the_witness_before_it_died`, `site_is_not_protected_once_the_other_has_lost_its_disks`, `site_is_not_protected_once_the_others_machines_are_replaced`, `restarted_witness_promises_no_handover_and_an_empty_one_no_protection`, and the simulator's check of protection in every run. The fifth has no test.

**Cost.** `protection` is null while the witness is out of reach. A witness on an old disk that cannot rejoin still goes by that disk, and the commits that it hears of. `meridian recover` warns in that case.
