# Bytes and restarts

Two probes, for [1320](../../decisions/1320-a-checkpoint-is-due-by-replay-time.md) and [1321](../../decisions/1321-a-site-that-is-far-behind-copies.md).

| Script | Measures |
|---|---|
| `streams.py` | The bytes that each kind of thread writes in a bench or a drill, and a timeline of a rejoin |
| `restart.py` | The time to the first settled transfer, after a load of any rate and length and a kill of every process |
