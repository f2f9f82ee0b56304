# 1374. verify rejected a penalty between a minimum and a cap

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It called the receipt of an honored promise invalid.
- **Cause:** The command had no `--min-penalty`, so `--penalty` was an exact amount.
- **Fix:** It has that flag.
- **Cost:** None.
- **Test:** `TestVerifyReadsThePenaltyAsACapBesideAMinimum`
