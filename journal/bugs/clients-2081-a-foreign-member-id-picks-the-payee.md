# clients-2081: Another clearing system's member ID picks the payee

**Status:** Open.

**Found by:** A model that read the gateway against the schemas.

**How it shows.** A pacs.008 without `InstdAgt` names a foreign `CdtrAgt`, whose `MmbId` a member has too. The money is held for that member, which sees the message and can reject it.

**Cause.** The directory does not say to which clearing system an ID belongs, so `ClrSysId` is ignored.

**A fix** needs that in the directory, which is a change to its format. It was not tried.

**Test.** `testing/known_issues/another_clearing_systems_member_id_picks_the_payee.py`, which is expected to fail.
