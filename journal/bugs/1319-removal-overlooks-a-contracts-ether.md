# 1319. `remove-chain` destroyed ether in a contract that the credits had missed

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** 95 of a chain's 100 ether reached the ledger, and the command exited with 0.
- **Cause:** It compared the balances with the supply only if they were too high. The tracer omits a contract whose
  `SELFDESTRUCT` was reverted.
- **Fix:** Every wei of the supply must move, be a burned base fee, or be given up; see [the sum](../sum-of-all-ether.md).
  The credits are unchanged, since no promise depends on a contract's row.
- **Cost:** A chain whose fees release 2 burned needs `--abandon` for those.
- **Test:** `TestALeavingChainMovesWhatItsOwnersReallyHave`
