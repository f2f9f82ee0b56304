# 2166. The old process of a moved chain never stops

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A chain was moved, and its old machine came back, against the runbook. The slowest requests took
  0.1 s and not 0.01 s, while `status` was green. No promise broke.
- **Cause:** The fix of bug 2070 covers only replicas, which can ask their peers where they are dialled.
- **Fix:** A chain's node that has heard no sequencer for a second asks them where they dial it. If most name another process with its certificate, it dials no
  more, and stops 10 s later, as a replica does.
- **Cost:** While a chain hears no sequencer, it opens two connections a second for each one that answers. Sequencers of release 6 do not answer that.
- **Test:** `TestOnlyTheOldProcessOfAMovedChainGivesWay` fails without the fix. It replaces an expected failure that only showed that the node did not watch.
