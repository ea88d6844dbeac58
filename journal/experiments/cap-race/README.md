# Racing debits at a cap

`race.py` is the recorder and checker of [report 1612](../../reports/1612-a-day-and-the-cap-from-outside.md). It uses only the HTTP API and the command line.

```sh
python3 race.py accounts > accounts.csv
meridian lab up --dir lab --accounts accounts.csv
python3 race.py meridian lab 90 2 node,site,cut,backup,wipe,cutoff,all,pause     # seconds, seed, faults
```
