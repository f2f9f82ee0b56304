# 1315. A new group lacked the blocks that only an archive had

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Old verdicts and look-ups of new promises stayed `unavailable`.
- **Cause:** The merge forgot archived blocks once they had left the look-back.
- **Fix:** The merged record gives every block of any source, with verdicts that it works out.
- **Cost:** `recover` keeps those blocks' verdicts in memory.
- **Test:** `TestANewGroupGetsTheBlocksThatOnlyAnArchiveHas`
