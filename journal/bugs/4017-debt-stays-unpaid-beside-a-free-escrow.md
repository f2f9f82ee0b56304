# 4017. A debt is never paid, although the escrow is free again

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A lost receipt was claimed while other promises had reserved the whole escrow. Of 0.05 ether it got the bond's 0.01,
  and the rest stayed a debt.
- **Cause:** Only a deposit paid debts.
- **Fix:** From release 7 on, the free escrow pays debts in every block, after the verdicts. An older debt is paid in the block that starts
  release 7.
- **Cost:** None.
- **Test:** `TestADebtIsPaidOnceTheEscrowIsFree`.
