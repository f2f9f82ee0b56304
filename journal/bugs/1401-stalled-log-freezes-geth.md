# 1401. A frozen geth went unnoticed, and its promises broke

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With a log that nobody read, the chain got promises for 11 s, and all 12 broke.
- **Cause:** geth wrote several lines for each block, and waited for them. It still named its head, which was taken for
  health.
- **Fix:** geth logs only errors. A block that takes 2 s longer than the slowest contracts could need closes the chain,
  whatever the reason.
- **Cost:** A starved geth closes its chain sooner.
- **Test:** `TestAGethThatNamesItsHeadButImportsNothingClosesTheChain`
