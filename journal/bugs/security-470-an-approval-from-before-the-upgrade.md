# security-470: An approval from before the upgrade did not bind the account's owner

**Status:** Fixed from the switch to rules 5.

**Found by:** A model acting as a tester of `72b319b8`.

## How it showed
Under `45a28ac3`, a funding of an account that was not open was approved. After the upgrade, another member opened that number, and got the money, in 3 of 3 runs.

## Cause
The check of [security-191](security-191-an-approval-does-not-bind-the-owner.md) is made when a proposal is, so older proposals never had it.

## Fix
The switch to rules 5 ends every open proposal. Until then the ledger behaves as the earlier release did.

## Tests
`a_proposal_whose_accounts_were_never_checked_ends_at_the_switch_to_rules_5` failed without the fix.

## Cost
Proposals that are open at the switch must be made again.
