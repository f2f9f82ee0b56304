# 194. Restored sequencers that have noticed a lost promise sign its number again after a rolling restart

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Restored sequencers elected a leader (bug 71), and logged that a chain knew a later promise. The
  operator restarted them one at a time. Two valid receipts then had sequence number 2, and 950 ether of the bond was
  burned.
- **Cause:** The fix of bug 36. A chain's report counts only while the witnesses are asked, and was kept only in the
  memory of those who asked. A replica that restarts while another leads never asks. Also, sequencers skipped the
  witnesses if their disks had an override's term, but no checkpoint with the override.
- **Fix:** Every Raft message carries the highest reported number, so a restarted replica has it before it is trusted.
  Restarted sequencers wait for the witnesses even if an override seems pending.
- **Cost:** A field in Raft's envelope. A false report that was believed (bug 36) now outlasts a rolling restart too. If
  the sequencers restart in the middle of an override while a chain is down, the override must be repeated.
- **Test:** `TestARollingRestartDoesNotMakeTheSequencersForgetALostPromise` and
  `TestSequencersRestoredFromJustAfterAnOverrideWaitForTheChains`, which fail without the fix. The tester's script now
  passes.
