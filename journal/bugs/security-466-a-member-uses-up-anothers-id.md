# security-466: A member can use up another's transfer ID, if it can guess it

**Status:** Open. A fix would change the contract.

**Found by:** A model that listed what the manual admits.

## How it shows
Member 8 pays under an ID that member 7 is about to use. Member 7 gets `conflict`, which is true and final, and must pay under another.

## Why it stays
An ID takes effect at most once, whoever sends it. A lookup, a post, a void and a return name a payment by its ID alone, and payees and operators make them too.
If two members' payments could share an ID, each of those would be ambiguous. Nobody can guess a UUIDv7, which docs/security.md recommends.

So no promise is broken, and the defaults are safe: the IDs that the commands and the clients make cannot be guessed.

The other ways in which members compete only cost time: they take turns at each queue and thread, and [each keeps some memory](security-461-four-members-fill-the-memory-pool.md).

## Tests
`a_member_cannot_use_up_an_id_that_another_is_about_to_choose` is expected to fail.
