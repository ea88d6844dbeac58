# Withholding the requests that their senders say were declined

`withholding.patch` is the code of [decision 345](../../decisions/345-the-senders-decide-what-a-recovery-cannot.md). It applies to the commit that added this folder.
It fixes [promises-4](../../bugs/promises-4-recovery-pays-a-declined-transfer.md), and [undoes settled transfers](../../bugs/promises-145-withholding-undoes-settled-transfers.md), which is worse.

We thought that a sound version must know the outcomes before it converts anything, as follows. [Decision 400](../../decisions/400-no-outcome-contradicts-an-answer.md) does without that.

1. Ask only what each sender was told, and execute whatever had no answer.
2. Execute the kept entries of all partitions offline. The command reads only summaries of the logs, so it cannot yet.
3. Change nothing before the first epoch whose outcome contradicts an answer, since only that shows that entries were replaced. From there, withhold every copy.
4. Execute again, and refuse if anything that was answered `settled` is not.

Forcing a decline in place of removing the request would keep its ID used. It is not enough alone, because the effects of a decline depend on its reason.
