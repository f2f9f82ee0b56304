# 200. With 4,096 open files, a burst of reads makes a gateway reset its clients

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A third of 90 honest batches ended without an answer, though their transfers were promised.
- **Cause:** The fix of bug 125 shrank the pool of relayed calls with the limit on open files, but not the queues in
  front of it. A full pool evicts.
- **Fix:** Each of the eight queues of reads lets an eighth of the pool through (`jsonrpc.NewReadQueue`).
- **Cost:** Below 16,384 open files, fewer reads are under way at each node.
- **Test:** `TestWithFewDescriptorsReadsWaitInTheirQueues`, which fails without the fix. The tester's script now passes.
