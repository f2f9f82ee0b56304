# 3101. The stream of results stands still while slow legs are waiting

- **State:** fixed
- **Found by:** an independent check of results and pruning
- **How it showed:** Behind the slow legs of [bug 3100](3100-backlog-of-slow-legs-runs-twice.md), a subscriber stayed at 2 results and `finalBlock` 6 for 40 s, while block 27 became final.
  Its updates went on, and looked like those of a quiet chain. A new subscription without a cursor would have been refused.
- **Cause:** Pages were read from the pending state, which moves only when the executor has run every leg of a feed. With a backlog, the next seal always comes first.
- **Fix:** A page is read from the final block if the pending state rests on an earlier one. So results come with their final block at the latest.
- **Test:** `TestFinalBlocksAreStreamedWhileTheExecutorHasABacklog`.
