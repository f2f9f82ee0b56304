# 141. A chain that once cannot open `accounts.v1` erases all its transactions

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After one start with a wrong permission, a final transaction's receipt was `pruned` for good.
- **Cause:** The chain erased its log after any error but a missing file.
- **Fix:** That of [bug 49](049-upgrade-erases-record.md): the node stops with the error, and changes nothing.
- **Cost:** none
- **Test:** `TestAChainRefusesADiskThatItDoesNotUnderstandAndLeavesItAlone`, which fails without the fix. The tester's
  script now passes.
