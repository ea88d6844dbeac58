# security-59: An ordinary signing request gives a certificate that nobody can use

**Status:** Fixed.

**Found by:** A model's review, on real processes.

## How it showed
A P-384 key with OpenSSL's default hash got a certificate with exit status 0, and no handshake worked.

## Cause
rcgen infers the curve from the signature's hash.

## Fix
The key information is copied from the request, once the handshake's own algorithms have verified its signature. DER, keytool's label, any extension and Windows' encodings are accepted. A refusal names the kind of key, and a key file's passphrase or format is named too.

## Tests
`a_signing_request_gives_a_certificate_that_works_or_is_refused` and `keys_and_requests_work_as_people_save_them_or_the_error_names_the_cause`

## Cost
Those tests need `openssl`.
