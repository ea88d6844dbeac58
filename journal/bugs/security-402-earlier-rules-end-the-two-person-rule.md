# security-402: A restore that took the rules back turned the two-person rule off

**Status:** Fixed.

**Found by:** A model acting as a tester, on 72b319b8.

## How it showed
An operator took a backup, upgraded, and turned the rule on. After a restore of that backup and a second upgrade, one operator funded an account alone.

## Cause
A ledger whose rules have no two-person rule dropped the host's word that it had been on.

## Fix
Its state keeps that word, and the rule is on from the epoch in which the rules that have it begin. A recovery takes the same path. Until that upgrade nothing can enforce the rule.

## Tests
`a_loss_that_takes_the_rules_back_brings_the_two_person_rule_back_with_them` failed without the fix.

## Cost
One byte in the ledger's state, under version 18.
