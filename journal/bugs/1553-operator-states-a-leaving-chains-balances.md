# 1553. The operator states a leaving chain's balances, and users cannot leave by themselves

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** attack
- **In short:** The operator states a leaving chain's balances, and can close it before its users have withdrawn.
- **Known issue:** The operator states a leaving chain's balances, can close a chain before its users have withdrawn, and
  decides who gets the refund of a held withdrawal (G51).
- **How it showed:** The record checks only the sum of the balances, and a chain closes without notice. That is also the
  rest of 1560.
- **Cause:** The record holds no chain's accounts.
- **Fix:** Users can [withdraw by themselves](../withdrawals.md). The command stops before it loses ether or contracts, and the members keep
  the blocks, from which the list can be checked afterwards; see bug 1502.
- **Still open:** The record has neither a simulated chain's transactions nor a root of its accounts, so a rule has nothing to check the
  operator's list against.
- **Test:** `TestAWithdrawalCountsOnceWheneverItsPromiseComes`. `TestTheOperatorCannotStateALeavingChainsEtherAsItsOwn` is expected to fail.
