# Probes of a rejoin

`probes.patch` times each phase of each copy, and adds `probe.py`, which runs a drill and prints them beside each second's p99, the disk's load and the stolen cores.
[1570](../../decisions/1570-one-machine-keeps-the-link-busy.md) has what they showed.

```sh
./probe.py target/release/meridian drill rejoin
```

A copy reads `5.8:h75r0c5a55s0e1[38,0]`. It began after 5.8 s. Then come tenths of a second: the first part of the archive, the wait for the changes, their crossing, the rest of the archive,
the wait for the image to be stored, and its installation. The brackets have the time spent in appending, and in waiting for the index.
