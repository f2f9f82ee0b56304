# 4617. `finish-upgrade` fails in every successor

- **State:** fixed
- **Found by:** `TestTheRecoveriesOfTheReleaseBeforeStayGood`
- **How it showed:** "not an inheritance of version 1", and no release started.
- **Cause:** The check of bug 2404 read the inheritance, which the operator's commands do not load. Its unit test had loaded it by hand.
- **Fix:** The command loads it, and only while the window for old receipts is open.
- **Cost:** None.
- **Test:** That one, and `TestAnUpgradeWaitsWhileAClaimMayRepeatAnAdvance`, which now starts from the file.
