# Other ways to pace a node

[Decisions 187](../../decisions/187-a-node-is-two-stages.md) and [190](../../decisions/190-pacing-epochs-and-wake-ups.md) have the measurements.

| Patch | What it does | State |
|---|---|---|
| `stand-by.patch` | One API worker stands by while the other keeps up | It lost on latency. The process tests of revocation, supersession and maintenance pass with it. Its unit test has not been run |
| `variables.patch` | Applied on top, lets environment variables choose a design for `meridian bench` | For measuring only |

| Variable | Chooses |
|---|---|
| `X_BUSY=0`, `X_BUSY=999` | Execution always on its own thread, or never |
| `X_STR=1` with `X_WORTH=0` | An epoch every 0.5 ms |
| `X_DIV=N` | N epochs in a turnaround |
| `X_SB=0` | No worker stands by |
| `X_W=N` | N API workers |
| `X_TW=N` | The size of entry from which replicas execute side by side |
