# 355 A hold reserves room in the accounts that it will credit

**Status:** Current.

## The problem
A post could be declined because an account had been filled or closed since its hold ([ledger-183](../bugs/ledger-183-a-payer-cancels-its-hold-by-filling-an-account.md)).

## The options
Only the last was built, and none was timed.

| Option | Verdict |
|---|---|
| Leave the post undecided while it does not fit | The hold then expires, which is the same cancellation |
| Keep only a sum for each account | A partial post does not say what was held, and a hold from before the switch has reserved nothing. The payer's partition would need a bit for each hold, and a further message |
| **Keep an entry for each account and hold** | Chosen. Releasing is idempotent, and finds nothing for an old hold |

## What follows
An expiry goes to every leg's partition. A member that can spend 2^63 can reserve all the room in another's account for a week, as it could fill it by paying.
Any member can delay the closing of an account by a hold. An operator blocks the account, and voids the hold.
