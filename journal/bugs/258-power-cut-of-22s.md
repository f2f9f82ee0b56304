# 258. After a power cut of 20 to 30 s, a chain does not wait for the sequencers, and held receipts break

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** All nodes lost power for 22 s, and a chain lost its last 1.1 s. It sealed without those legs,
  although the sequencers served 2.4 s after its start, and 29 blocks were left until the deadline.
- **Cause:** That of bug 257, with the opposite effect: by the wall clock the deadline seemed near.
- **Fix:** That of bug 257.
- **Cost:** That of bug 257.
- **Test:** `TestARestartedChainWaitsForItsLostLegsHoweverLongSettlementWasDownToo`, which fails without the fix. The
  tester's script now passes.
