# 150: One CSV reader, and a summary that says what moved

## Problem
[clients-46](../bugs/clients-46-batch-counts-unpaid-rows.md) and [clients-47](../bugs/clients-47-ordinary-and-long-files.md).

## Reading
The `csv` crate parses, and `encoding_rs_io` decodes a file that has a byte-order mark. The header decides the delimiter, so no row is guessed at.
Each kind of leniency opened a way to lose a row or part of an amount, and has a rule against that:

| Leniency | What could go wrong | Rule |
|---|---|---|
| A title above the header | A sorted sheet has payments above its header | A title has fewer cells than a row needs |
| Other columns | The `500` of `2,500` lands in an ignored column | Such a file's rows have exactly the header's length |
| The crate accepts an unclosed quote | A name swallows the next rows, or a cut-off `"50` is paid | No cell has a line break, and we add one at the end of the file |

So a spreadsheet's cell of several lines is refused. Decimal amounts and IDs that are not UUIDs are refused too, with the reason.
The crate does not count a lone CR as a line, so line ends become LF before it sees them.

## Memory
Reading the file twice would refuse pipes, and could send rows that were never checked. So the checked rows go to a temporary file, as do the results.
Memory holds only the IDs, 16 bytes each: a million rows were paid with a peak of 59 MB, and had taken 1.3 GB (one run each).
An external sort would remove that too, but matters only beyond some hundred million rows.

## New or replayed
Splitting by `replayed` alone is wrong: the client's own second attempt gets that flag too. Whoever reads that a new payroll was "already paid" may give it
new IDs, and pay it twice. Comparing times would depend on clocks, and looking every ID up first doubles the calls and spends the member's limit on reads.
So the client counts its attempts that lost their answer. A replay in such a part is reported as `resent`: paid once, by this run or an earlier one.
`--dry-run` does the lookups.
