# storage-194: With the object stores down, a feed that was up to date delivered no new payment

**Status:** Fixed.

**Found by:** a model that tested 45a28ac3 from outside.

**How it showed.** A member had read its whole feed, and its last posting had left the disks. Its feed then got 503 for the whole outage. So did its declines of today, and a statement with a limit of one.

**Cause.** A feed read the posting before its cursor, to compare a checksum. The declines were searched from the first ever, and a statement read one record past its page.

**Fix.** A feed compares the checksum of the posting after its cursor. The first record on the disk shows whether all older ones are before a span, and then none is read. A full page of a statement ends before an old record. A span that begins before that first record still needs the stores.

**Test.** The three scenarios in `old_records.rs`, which fail if an old record is read.

**Cost.** Such a statement may end with a page that has only its opening balance.
