# 140 A fallback stores the node's topology, and can stand in for a lost log

**Status:** Current.

## The problem

A recovery ignored the fallbacks of a machine that had lost its log, although one could have the site's only copy of some commits
([operations-50](../bugs/operations-50-a-leftover-fallback-looks-like-a-second-history.md)). An earlier attempt failed because the plan's term and topology could be older than such a fallback's.

## The options

| Option | Result |
|---|---|
| Add the topology to the header of the fallback's log | Not built. A migration would have to rewrite every fallback, and could not tell which topology was true of it |
| Let each fallback report its own topology to the command | Not built. With 256 partitions a survivor would send hundreds of copies |
| **A file `node-state` in each fallback. A survivor reports the newest, and reads all its fallbacks by that** | Fallbacks of data format 16 read as they are |

The term was in the fallback already. The plan's term and grant follow those of every fallback that it uses, and its topology is the newest that a present log or a fallback has.
A directory without a topology gets the fallback's when that is put back.

## What remains

A fallback does not stand in for a lost log in two cases. The verdict counts that machine as lost in both.

- All the machine's fallbacks are of data format 16. They still replace a copy that a recovery cannot use.
- There has been a recovery since it was made, and the machine has stored no topology since it lost its log. Its entries would be read without that recovery's cut.
