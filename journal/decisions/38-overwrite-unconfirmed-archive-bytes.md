# 38 Overwrite unconfirmed archive bytes where they differ

**Status:** Current. The case arose from `declare-lost`, which [87](87-offline-recovery-with-a-new-ledger-id.md) has deleted, but a disaster recovery can leave such bytes too.

- A node that had copied part of an archive whose history was then given up would stop for good when it wrote different records.
- Bytes that no checkpoint or replay has confirmed are now overwritten where they differ, and a state transfer compares hashes of all of them.
- A second stuck simulator seed showed that the log kept one entry that nothing needs.

Of 100,000 seeds, two ended stuck ([33](../reports/33-first-audit-power-loss.md)). Both were faults of the system, and no check was
loosened. Each seed was stuck at `7a9ad1c`, and passes there with the fixes added. Later commits draw other runs from those seeds,
so each now has a script, which failed with every seed that we tried before its fix.

## 44633: part of a history that was given up
The survivors had begun to copy the holder's archive when it died and was declared lost. They kept those bytes, and then wrote
their own history. The real store stopped on the difference, and advised emptying what were by then the only copies.

| Option | |
|---|---|
| Refuse the declaration | It strands a cluster for the sake of bytes that nobody was ever shown |
| Throw away every unconfirmed byte at a start | A fetch could not resume, and a node with a damaged log would copy its whole archive again |
| Copy to a separate place until the checkpoint comes | A second kind of segment, and a join in the middle of a file |
| **Let unconfirmed bytes give way where they differ** | Chosen. What a checkpoint or the node has confirmed still stops it |

The index is cut first, so that no crash leaves it speaking for bytes that have changed. A fetch that is under way fails if the
node has cut the archive beneath it.

**It hid a worse fault.** A fetch compared only the last 96 bytes before it joined on, as we believed that two histories must
differ there. They need not: a decision links to nothing, so histories that differ in the middle can end alike. The fetch would
then have confirmed the wrong bytes. It now compares a hash of every unconfirmed step, which the source has to read but not send.

The simulator's disk is only a model, so its script shows that the nodes recover once the bytes are cut, and checks that no
survivor had confirmed any. The proof for real files is in the store's stories (`given_up.rs`), four of which failed before. They
replace one that required the stop.

## 9987: the logs were not short
We had called this a bound that was too tight. The log kept the entry at its checkpoint, which here was 7,771 bytes, against a
bound of 7,492. But nothing needs that entry: a start uses it to see that a log continues a *fetched* checkpoint, and a log that
was compacted up to its own checkpoint continues that by construction. The entry is now dropped with the rest.
