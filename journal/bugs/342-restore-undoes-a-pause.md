# 342. Sequencers that are restored from a backup undo a confirmed pause

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** Quay was paused, and all sequencers went back to a backup from just before. They served at once,
  and made promises on Quay.
- **Cause:** Only promises and some refusals left a trace outside the sequencers' disks, so the backup looked complete.
- **Fix:** A pause or resume is confirmed only once [settlement holds its entry](../eras.md), with the list of paused
  chains. An older backup then serves only after an override, and the override's log begins with those pauses. At first,
  pings gave the entry to the chains, which left the orders that no chain had heard of.
- **Cost:** While settlement is down, a pause takes effect but is not confirmed. Such a backup needs an override.
- **Test:** `TestABackupFromBeforeAPauseDoesNotServe`, `TestABackupDoesNotUndoAPauseThatNoWitnessHasHeardOf` and
  `TestWithoutSettlementOnlyWhatABackupCouldUndoIsHeldBack`.
