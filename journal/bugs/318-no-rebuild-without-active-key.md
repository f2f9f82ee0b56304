# 318. A chain that has lost its disk cannot rebuild while no signing key is active

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** In a test, the sequencers' final accounts stayed behind settlement after every key was retired. A
  chain needs exactly those of its last final block.
- **Cause:** A book learns of settlement only from the log. Since bug 232, a leader without an active key proposed
  statuses, but only while a withdrawal was announced.
- **Fix:** It proposes every new status, and further entries until the final legs are closed.
- **Cost:** none
- **Test:** `TestTheFinalAccountsFollowSettlementAfterEveryKeyIsRetired`, which fails without the fix.
