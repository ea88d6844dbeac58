# clients-162: The Python client took a P-521 key, and could not use it

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
Every payment ended as `Unknown` on a healthy cluster.

## Cause
gRPC for Python cannot sign with that curve, and the client refused only Ed25519.

## Fix
It refuses both at once, and names the kinds of key that work. The manual says which client can use which.

## Tests
`test_a_key_works_as_the_usual_tools_write_it_or_is_refused_with_the_reason`.

## Cost
None.
