# 4055. Once an EVM chain of over 90,000 blocks prunes, it answers null for block 0

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Block 0 was null, and after a restart it got the library's own error.
- **Cause:** The library had moved block 0 into its append-only files, whose tail the pruning cut.
- **Fix:** The engine makes block 0 from its header, since it has no transactions.
- **Cost:** None.
- **Test:** `TestAReadOfWhatTheEngineHasPrunedIsRefused`, which now has frozen blocks.
