# security-280: A rotation gave a viewer every role

**Status:** Fixed.

**Found by:** A model that reviewed `45a28ac3`.

**How it showed.** One unrelated file in `issued/` was cut short. `certs rotate --operator auditor` then gave that viewer every role, without a word, and it funded an account.

**Cause.** Two defaults in a row. An error in reading `issued/` became "nothing was issued", and no earlier certificate became the default `Roles`, which were all of them.

**Fix.** The error stops the command. The operator's present certificate counts as an earlier one, so a host without `issued/` keeps the roles too. `Roles` has no default, and the command prints the roles.

**Test.** `a_rotation_gives_a_viewer_no_more_roles_although_the_hosts_records_are_damaged_or_gone`.

**Cost.** No certificate is issued until a damaged file in `issued/` is mended or removed. The message names it.
