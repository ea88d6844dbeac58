# clients-51: The Java client took a traditional key, and could not use it

**Status:** Fixed.

**Found by:** A model's review.

## How it showed
With a `BEGIN EC PRIVATE KEY` file, the client was created, and each payment ended as `Unknown`.

## Cause
gRPC for Java reads only PKCS #8, and parses the key only when it connects.

## Fix
The client wraps a traditional EC or RSA key as PKCS #8, which spares banks a cryptography library. Java and Python skip a byte-order mark, and refuse
an encrypted or mismatched key at creation. We expected Ed25519 keys to work, but neither gRPC library completed a handshake with one, so those are refused too.

## Tests
`test_a_key_works_as_the_usual_tools_write_it_or_is_refused_with_the_reason`, for both examples.
