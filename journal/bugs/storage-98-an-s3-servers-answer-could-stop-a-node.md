# storage-98: An S3 server's answer could stop a node

**Status:** Fixed.

**Found by:** A model's reading of the adapter, and then a server on loopback that answers wrongly.

## How it showed
| The answer | What happened |
|---|---|
| `Content-Range: bytes 0-18446744073709551615/0` | A panic, which stops a node. Every node asks every store |
| A body, or a listing, without end | All of it was kept in memory, until the request's deadline of up to a minute |
| An error page of a megabyte, with escape codes | All of it became the store's fault, which goes to every peer and into `status` |
| `NoSuchBucket` | The store passed for a healthy, empty one until the first upload |

## Cause
The objects were believed about nothing, but the library trusts the HTTP around them.

## Fix
That range is refused. A body ends at an object's length, a listing at 10,000 names, and a fault at one line of 1,000 characters. A missing bucket is a fault.

## Test
The five in `objects/tests/scenarios/odd_answers.rs`.

## Cost
None.
