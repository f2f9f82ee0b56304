# 4014. A joined chain's surety pays for promises that were honored

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Five promises were claimed and honored before their statements came. The surety then lost their penalties to the
  escrow.
- **Cause:** The charge for a chain's own ether did not ask whether any leg was missed.
- **Fix:** `penalty.Bearers` says who repays, and a kept promise has no bearer. That holds from release 7 on. Until then a member writes the
  claim of such a promise only once it has broken, or the statements have passed its number.
- **Cost:** Until `finish-upgrade`, that claim gets `unavailable`, and the verdict waits for the statement.
- **Test:** `TestNoSuretyRepaysAKeptPromiseThatWasClaimedBeforeItsStatement`.
