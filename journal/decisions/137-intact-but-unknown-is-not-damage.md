# 137 Bytes that are intact but unknown stop the node

**Status:** Current.

## The problem
The store took any failure to parse for damage. With one field added to an account's row, all six nodes moved all their checkpoints to `damaged/`.
Postcard also ignores bytes after a value, so an older release would have skipped an appended field without a word.

## The rule
A wrong checksum is damage, which a peer can repair. A right checksum over bytes that do not parse, or that go on after the value, is another release's work. The peers' copies are no different,
so the node stops and moves nothing. `ledger::decode_exact` and its error `UnknownFormat` are the one way to say so.

| What | Before | With the rule |
|---|---|---|
| A checkpoint | Moved to `damaged/` | The start fails |
| The log's manifest, or a record's label | The log was salvaged, or moved aside with the checkpoints | The start fails |
| A record at an archive's end | Cut off as torn | The start fails |
| A record within an archive | Overwritten from a peer | The node stops when a reader or the scrub meets it |
| The policy | Taken as empty, and overwritten | The start fails |
| A fallback | Passed over by `recover` | `recover` fails |
| An entry, or replication's state | A panic, unless bytes were only appended | A panic |

The ID index, the scrub's bookmarks and the `up-to-date` note may be lost at any time, so an unknown one is still ignored. JSON files may gain fields.

## The cost
Faulty memory can produce unparsable bytes before their checksum is made. Such a node used to repair itself, and now waits for an operator to empty its disk. It is one node,
where a wrong guess in the other direction hits all six at once.
