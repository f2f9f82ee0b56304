# 1523. An override breaks the promises whose legs it drops

- **State:** limit
- **Found by:** a review of the journal
- **How it showed:** Promises whose legs no chain had broke, and were paid although no client held a receipt.
- **Cause:** An override starts a new log because no trusted copy of the old one is left.
- **Fix:** None is possible: only the lost log had those legs. A receipt that a client holds is not affected, since its
  legs were on their chains' disks before it left (bug 17).
- **Cost:** none
- **Test:** `TestAnOverrideDropsNoLeg` is expected to fail.
