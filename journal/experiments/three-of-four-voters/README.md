# Three of the four data voters

`three-of-four.patch` lets the witness count towards a commit or an election only under a grant, and gives a grant only to a site that can serve by itself.
It does not keep a reverted voter from losing a transfer, and it was not kept: see [decision 341](../../decisions/341-a-larger-quorum-does-not-stop-a-clone.md). It has no tests of its own.
