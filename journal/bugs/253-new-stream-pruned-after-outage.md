# 253. A stream that is opened during a long outage of settlement ends in `pruned`, though it has missed nothing

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After an outage of 70 s on a network with a short history, both clients' streams ended in `pruned`.
- **Cause:** A late stream goes back one block for each interval that it has waited (bug 212). Settlement made no blocks
  in that time, so the count reached into pruned history.
- **Fix:** If that block is pruned, both clients bisect the kept blocks for one from before the opening. Its time must
  show that both against the client's clock and against the latest block's time, so one wrong clock cannot make a stream
  skip. If there is none, the stream has missed blocks, and ends in `pruned`.
- **Cost:** Such a stream takes a few more reads to start, and may begin with much of the kept history. As with any
  pruned read, it waits while one of its nodes does not answer.
- **Test:** `TestAStreamThatWaitedThroughAnOutageIsPrunedOnlyIfItMissedBlocks` and its counterpart in the SDK, which
  fail without the fix. The tester's script now passes.
