# 494. The runbook's last resort for an incomplete chain promises too much

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 477
- **How it showed:** The runbook said that such a chain goes on from its log once its checkpoint is moved away. With
  damage from before settlement's backup, it stayed closed.
- **Cause:** The log then ends before settlement's final block, and the restore has emptied the sequencers.
- **Fix:** The runbook gives that condition, and says to keep the checkpoint. That the chain stays closed is bug 450.
- **Cost:** none
- **Test:** None, since only a sentence was wrong. Bug 450 has a test that is expected to fail.
