# clients-86: Ordinary clients failed over HTTP/2

**Status:** Fixed. No answer was wrong. The front that was built on `hyper` had both faults too.

**Found by:** [A model's review](../reports/284-a-review-of-the-front-and-the-hot-path.md), and again by [135 trials with five clients](../decisions/298-what-our-own-http-costs-and-saves.md), of which 16 failed.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `Expect: 100-continue`, `curl`, Go and Java waited until they gave up | Only HTTP/1.1 sent the interim response | HTTP/2 sends it too | `a_client_that_expects_it_is_told_to_continue` |
| A revoked member's large batch gave `curl` a "stream error", and not the reason | The node reset the stream after its answer, as the protocol allows | Among up to 16 streams, it reads the rest and drops it | `a_request_that_is_answered_early_is_reset_only_if_streams_are_scarce` |
