# 314. A restarted chain that hears settlement late waits past the deadline of the legs that it holds

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The chains came back 13 blocks before the deadline, without sequencers, and settlement's answers
  took 12 s. Over 100 kept promises were paid as broken.
- **Cause:** The fix of bug 257 took the height in the last status for the present one.
- **Fix:** The chain adds the blocks that settlement can have made while its last status was on its way. It adds none for a silence, in
  which it could post nothing.
- **Cost:** none
- **Test:** `TestARestartedChainAllowsForTheBlocksThatItHasNotHeardOfYet` and `TestAnOutageOfSettlementUsesUpNoneOfTheWait`.
