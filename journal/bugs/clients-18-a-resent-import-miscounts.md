# clients-18: A resent import counts new accounts as already open

**Status:** Open. Every account is opened once and on the right terms, and only the two counts are wrong.

## How it showed
An import into an overloaded cluster reported 60,012 new accounts as already open.

## Cause
The attempt that opened them lost its reply. An opening's only key is its account's number, so the next attempt looks the same as a second import, which must get `already_open`.

## Fix
None yet, and no code has been tried. A client cannot tell the two apart, because it does not know what its lost attempt did. A gateway's own resend has the same effect.
An exact count needs an ID for each batch in the API, under which the ledger keeps the results.

## Tests
`an_import_that_is_resent_counts_its_accounts_as_opened` is expected to fail.

## Cost
None yet.
