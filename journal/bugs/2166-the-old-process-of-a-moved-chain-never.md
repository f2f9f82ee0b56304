# 2166. The old process of a moved chain never stops

- **State:** open
- **Found by:** an independent check
- **Kind:** slow or stopped
- **Known issue:** A moved chain's old process slows its successor.
- **How it showed:** A chain was moved, and its old machine came back, against the runbook. The slowest requests took
  0.1 s and not 0.01 s, while `status` was green. No promise broke.
- **Cause:** The fix of bug 2070 covers only replicas, which can ask their peers where they are dialled.
- **Fix:** None was tried. Stop the old process.
- **Test:** `TestTheNodeOfAChainWatchesForItsSuccessor` is expected to fail.
