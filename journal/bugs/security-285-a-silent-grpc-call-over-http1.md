# security-285: A gRPC call over HTTP/1.1 could wait for its body for ever

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

**How it showed.** A connection that sent only the head of such a call was still open after 200 s, against a limit of 120.

**Cause.** A gRPC call's body had no deadline, and an open request of HTTP/1.1 counts as activity.

**Fix.** Over HTTP/1.1 the body has the 10 s of any other.

**Test.** `a_grpc_call_whose_body_never_comes_over_http1_is_ended`.
