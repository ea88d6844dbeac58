# clients-2078: Messages that release 9 settled become unreadable

**Status:** Fixed. It was never released.

**Found by:** A model that tested the new resolver and reader from outside.

**How it showed.** Release 9 had paid a message that declared ISO-8859-1 and had Windows' euro sign. With a newer gateway its repeat got 400, its statement entry lost its `EndToEndId`, and its return became a stand-in.

**Cause.** The stricter reader also read what was stored.

**Fix.** The new checks of the encoding, the syntax and the `AppHdr` refuse only a new payment or return, as its terms do.

**Test.** `a_payment_that_release_9_took_stays_readable_although_a_new_one_is_refused`.

**Cost.** A stored message still counts as a mismatch if it has a namesake from another namespace, two account numbers or a wrong `CtrlSum`, because it has no single meaning.
