# A thread for a busy gateway

`gateway-thread.patch` applies to `17fb1f95`. It moves [the gateway](../../decisions/1240-the-gateway-is-a-third-stage.md) from the API's thread to one of its own once its turns take 3 ms in 10,
and back after 100 ms of quiet. It changes only `server`.

**It compiles, and has never served a call.** The comparison was to be `meridian drill site-loss --confirmed --rate 25000` on ten cores. The run without the thread overloaded those cores
with no API thread above 0.26 on average, and used up the time for both.

On 32 quiet cores, at 40,000 confirmed payments a second, the API's threads are about 60% busy, and the gateway is two fifths of their work. With a site lost, three of them carry all the calls,
and p50 was 28 ms with 576,000 retries. Whether those threads are the cause is not known. Run that drill there with and without the patch, and note each thread's share after the loss.
