# clients-173: The Python client crashed on some files that hold a key and a certificate

**Status:** Fixed.

**Found by:** A model that tested `8eb05ddc` from outside.

## How it showed
With the key first, and text before the certificate, it raised `binascii.Error` for some lengths of that text.

## Cause
The pattern that clients-162 added also matched from the key's last line to the certificate's last line.

## Fix
It matches only from a private key's first line.

## Tests
`test_one_file_may_hold_the_key_and_then_text_and_the_certificate`.

## Cost
None.
