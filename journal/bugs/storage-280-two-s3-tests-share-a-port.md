# storage-280: Two tests of S3 sometimes shared a server

**Status:** Fixed. It was a fault of the tests.

**Found by:** A run of `.ci/run` on `45a28ac3`.

**How it showed.** `s3::a_wiped_store_is_refilled` failed once with `invalid peer certificate: BadSignature`.

**Cause.** A test chose its server's port by binding port 0 and letting it go. The server needs a moment to start, and the kernel can give the port to another test meanwhile: 500 such choices gave only 487 ports.
That test found the port open, and met a server with another key under the same name, which is what `BadSignature` means. We inferred this, and did not see the failure again.

**Fix.** Each test keeps its port bound, without listening, for as long as it has the server. That also covers the test that kills a server and starts it again.

**Test.** `no_two_servers_get_the_same_port_although_none_listens_yet`.
