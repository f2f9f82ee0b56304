# 5000. A joined chain's own ether withdraws what payouts have brought to others

- **State:** fixed
- **Found by:** an independent check, as a part of [bug 1563](1563-evm-credits-are-taken-on-trust.md)
- **How it showed:** On a chain that had brought its own ether, a plain account withdrew all 5 ether of another's payout. A deposit of the chain's own
  ether did the same, and so did its refund.
- **Cause:** All accounts shared the chain's supply, although most of their ether had never been in it.
- **Fix:** From release 7 on, an address withdraws or deposits only what payouts have brought to it. The rest of a withdrawal is held, and
  `collateral refund` needs `--from-others-payouts` for it. Both clients refuse beforehand, since `available` is now the address's own.
  [The journal](../withdrawals.md#a-sum-for-each-address) has the options.
- **Cost:** Ether that was received by a transfer, or paid out to a contract, can no longer be withdrawn from such a chain by its holder. The rule starts only
  with `finish-upgrade`, since the book does not know the sums. The cashbook keeps about 30 bytes for good for each address in each 16,384 withdrawals
  there, and nodes keep about 100 bytes in memory for each address that has had a payout. Withdrawals that release 6 has forgotten, and its refunds, do not count.
- **Test:** `TestOwnEtherWithdrawsNothingThatWasPaidOutToAnother` and the others in its file, and `TestAJoinedChainsAccountCannotWithdrawAnothersPayout` on real processes.
