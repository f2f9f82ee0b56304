# 1744. A pause of settlement's leader made reads of `latest` unavailable

- **State:** fixed
- **Found by:** an independent check on real processes
- **How it showed:** In 5 of 6 pauses just before a seal, `eth_getBalance` got `unavailable` after 1 s.
- **Cause:** Since the fix of bug 1330, such a read waits for word on a posted block. That wait was shorter than an election.
- **Fix:** It waits for 3 s, as the reads of a chain with a standby do.
- **Cost:** In an outage of settlement, such a read is refused 2 s later.
- **Test:** `TestAReadOfTheLatestBlockOutlastsAnElectionAtSettlement`.
