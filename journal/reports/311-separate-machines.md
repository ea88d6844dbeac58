# Separate machines

## The questions

These were written before any machine was borrowed. One 32-core machine cannot answer them, because its nodes share the cores, the memory and one disk.

1. **Are twelve machines as fast as six?** On one machine, twelve nodes carry 150,000 transfers a second but answered only 76,000 of 250,000, and
   each had under three cores. The aim is at least the peak of six, and 1.3 times it if possible, with a median at 40,000/s at most 1.4 times as long.
   This needs twelve 8-core nodes, a witness and four generators.
2. **Is it only the lab's shared disk that makes a returning site or a replaced machine miss 20 ms?** This needs six nodes, a witness and a generator.
3. **Do thirty minutes at 40,000/s with 100 million accounts drift?** A node should stay under 8.5 GB, and then start within 20 s. Six such nodes need
   about 140 GB of disk, which the one machine lacks. This needs the same eight machines.
4. **Is anything lost when a node, a site or every machine loses power under load?** Eight small machines are enough.
5. Added after the first answer: **which of three suspected limits holds twelve nodes back, and what does lifting each gain?** On the one machine their
   threads waited for a core 40 to 65% of the time, which hid every other limit. This needs the machines of the first question again.
