# A thread for a busy gateway

`gateway-thread.patch` applies to `17fb1f95`. It moves [the gateway](../../decisions/1240-the-gateway-is-a-third-stage.md) from the API's thread to one of its own once its turns take 3 ms in 10,
and back after 100 ms of quiet. It changes only `server`.

**It works, and gained nothing** in one run with both sites ([1530](../../decisions/1530-leave-cpu-for-the-surge.md)) and one with a site lost ([liveness-1531](../../bugs/liveness-1531-a-lone-site-ran-too-few-calls.md)).
The API's thread fell from about 62% of a core to 53%, and the gateway's took 16 to 34%. That machine had no core to spare. On separate machines it has not been tried.
