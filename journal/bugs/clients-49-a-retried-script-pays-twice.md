# clients-49: A script that ran `transfer` or `accounts fund` again paid twice

**Status:** Fixed.

**Found by:** A model's review.

## How it showed
Each run without `--id` invented an ID, and printed it where no script reads it.

## Cause
The default suited only a person.

## Fix
Both commands demand `--id` unless stdin, stdout and stderr are all terminals. A script that a person starts with nothing redirected looks like that person, who sees the ID.
No other command moves money under an invented ID: `batch` reads its IDs, and an account's number makes its opening idempotent.

## Tests
`only_a_person_at_a_terminal_may_move_money_without_an_id`.
