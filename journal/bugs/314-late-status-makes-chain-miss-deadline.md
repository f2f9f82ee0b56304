# 314. A restarted chain that hears settlement late waits past the deadline of the legs that it holds

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The chains came back 13 blocks before the deadline, without sequencers, and settlement's answers
  took 12 s. Over 100 kept promises were paid as broken.
- **Cause:** The fix of bug 257 took the height in the last status for the present one.
- **Fix:** The chain adds the blocks that settlement can have made since the last question that it answered.
- **Cost:** If settlement falls silent during that wait, the chain may stop waiting for legs that it lost in a power cut
  sooner than it had to.
- **Test:** `TestARestartedChainAllowsForTheBlocksThatItHasNotHeardOfYet`, which fails without the fix. The tester's
  script now passes.
