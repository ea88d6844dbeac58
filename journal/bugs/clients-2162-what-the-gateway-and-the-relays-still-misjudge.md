# clients-2162: What the ISO 20022 gateway and the relays can still misjudge

**Status:** Open. None of these has been shown on real processes, so there is no test yet.

**Found by:** The models that rebuilt the resolver and the relays, by reasoning about their own code.

| When | What would happen |
|---|---|
| A bank's onward pacs.008 never arrived, and its pacs.028 has only the IDs that both payments share | It gets the first payment's status, under that payment's `MsgId` |
| `CreDtTm` is in UTC, and the settlement date has begun only further east | The payment settles, although its date is tomorrow's |
| Release 9 settled a message with a wrong `CtrlSum`, or with fields outside its namespace | It counts as a mismatch when it is read back |
| A site that serves alone is lost before the other site's relays have copied from it | Those relays deny its latest messages |
