# 1527. An override can keep chains closed for over 45 s

- **State:** open
- **Found by:** a review of the journal
- **Kind:** slow or stopped
- **Known issue:** With tens of millions of accounts, an override can keep chains closed for minutes (G33).
- **How it showed:** With 27 million accounts on busy cores, it took 233 s.
- **Cause:** The new log imports every account of every chain before it promises.
- **Fix:** None was tried. The manual now says that the import comes on top.
- **Cost:** none
- **Test:** `TestASenderNeedNotWaitForTheImportOfAllOtherAccounts` is expected to fail. It shows the cause, and not the time.
