# clients-2072: The other bank cannot read a message that has moved money

**Status:** Fixed.

**Found by:** A model that compared the code with the standards that it relies on.

**How it showed.** Returns with `xmlns:x=""`, an attribute `:a` or `standalone="true"` settled, and expat could not parse them. UTF-8 that was declared as US-ASCII arrived garbled. A byte-order mark stayed in the inbox's `xml`, which Java refuses.

**Cause.** `roxmltree` leaves those rules out, `encoding_rs` reads labels as browsers do, and the mark was trimmed only from other encodings.

**Fix.** A second pass checks those rules. Bytes that the declared encoding lacks are refused. The mark is always trimmed, and `base64` then has the exact bytes.

**Test.** The two tests of `read/tests.rs` on forms and on bad input. Of 6,851 mutations that expat refuses, the gateway took 44. All had a character in a name that XML allows only since its fifth edition, so they are well formed.

**Cost.** Each message is scanned twice.
