# clients-590: An unknown gRPC method got no answer while its request was open

**Status:** Fixed.

**Found by:** [A model's review](../reports/284-a-review-of-the-front-and-the-hot-path.md).

## How it showed
A client that opened a stream to a method which the node lacks waited for ever, where it should get `UNIMPLEMENTED`.

## Cause
A node reads a request whole before it routes it, except for the streams that it knows. A gRPC request has no deadline for that.

## Fix
The node compares the path with the methods in its descriptors as soon as it has the headers. A service of another package now gets `UNIMPLEMENTED` too, and not a 404 in JSON.

## Tests
`an_unknown_method_is_refused_while_its_request_is_open` got no answer in 60 s without the fix.

## Cost
One lookup in a hash table for each gRPC request, which was not measured.
