# 2200. An interrupted remove-chain could never be finished

- **State:** fixed
- **Found by:** reading
- **How it showed:** Once a first transaction had stated some balances, each later run was refused with "has credited payouts
  since its balances were counted".
- **Cause:** The command named what was left of the supply as its bound, and the rules compare that with the whole supply.
- **Fix:** The command adds what earlier runs have stated, which `keelhaul_getTransit` now gives as `returned`.
- **Cost:** None.
- **Test:** `TestAnInterruptedRemovalCanBeFinished` failed before the fix.
