# security-2105: Any operator reads every ISO 20022 message, unrecorded

**Status:** Fixed. A relay's own key still cannot be revoked.

**Found by:** A model that read the manual, which admitted it, and then tried it.

**How it showed.** A viewer's certificate, or the standby's, read names and IBANs at a relay. No log said so.

**Cause.** Relays copy from each other as a viewer, so every operator was let in.

**Fix.** Only the operator as which the relay itself runs may read, and those that `--reader` names. Each read by the latter is logged first, and the former's are counted. A new role was not used: release 9's relays have no certificate with it, so they could not have copied during an upgrade.

**Tests.** `test_damage_and_a_second_text_are_mended_and_only_named_operators_read`.

**Cost.** Relays that ran as different operators must name each other's with `--reader`.
