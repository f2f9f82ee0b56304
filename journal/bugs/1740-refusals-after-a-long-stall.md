# 1740. After a stall of over half the grace period, requests are refused for a moment longer

- **State:** open
- **Found by:** the simulation, during the work on [one rule for sealing](../one-rule-for-sealing.md)
- **Kind:** slow or stopped
- **Known issue:** After the sequencers have stood still for over 15 s, receipts can take 2 s to resume (G19).
- **How it showed:** The first requests after such a stall of the sequencers got `chain_lagging`.
- **Cause:** The chains' blocks wait for the log, and a chain gets no promises while its first block that is not final is over 15 s
  overdue. The backlog is final one or two settlement blocks after the stall.
- **Fix:** None. An override relies on that bound to skip every block that a lost promise can have. And chains that
  stopped waiting sooner would break promises. A [trial](../waits-tried.md) that left the wait for the log out of the
  lag passed the test, and gave up that bound.
- **Cost:** none
- **Test:** `TestAStallOfOverHalfTheGracePeriodRefusesNoRequest` is expected to fail.
- **What remains:** After the sequencers have stood still for over 15 s, receipts can take about 2 s to resume, and not 1 s (G19).
