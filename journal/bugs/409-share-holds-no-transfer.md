# 409. `status` calls a chain healthy whose genesis lets it accept no transaction

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** With a `gasLimit` of 30,000 and the default `accountGasShareBps`, `status` said that every chain
  gets promises, but no transfer fits in one recipient's share of such a block.
- **Cause:** A genesis had to leave room for one transfer in a block, but not in one recipient's share of it.
- **Fix:** Such a genesis is refused.
- **Cost:** A network with such a chain cannot be upgraded.
- **Test:** `TestAGenesisThatCouldNotKeepItsPromisesIsRefused`, which fails without the fix.
