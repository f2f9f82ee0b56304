# 1523. An override breaks the promises whose legs it drops

- **State:** open
- **Found by:** a review of the journal
- **Kind:** broken promise
- **Known issue:** An override breaks the promises whose legs had reached no chain (G33).
- **How it showed:** Promises whose legs no chain had broke, and were paid although no client held a receipt.
- **Cause:** An override starts a new log because no trusted copy of the old one is left.
- **Fix:** None was tried. It was filed as a limit because only the lost log had those legs. But a promise with a single
  leg need not bind before its chain has that leg, and settlement could get the legs with the statement. A receipt that
  a client holds is not affected, since its legs were on their chains' disks before it left (bug 17).
- **Cost:** none
- **Test:** `TestAnOverrideDropsNoLeg` is expected to fail.
