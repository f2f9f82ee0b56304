# 4403. The surety of an operator that a recovery has named returns to its replaced key

- **State:** fixed
- **Found by:** an independent check of the fix of bug 4264, which had caused it
- **How it showed:** `recover apply --successor --operator` named a key, which paid 5 ether of surety and was then replaced. When the chain
  left, that key got the 5 ether.
- **Cause:** The rule told who was the operator from the transactions that name one, and a recovery makes none.
- **Fix:** A deposit's own signature tells, in the domain of this network or of any predecessor. If a recovery has the deposit only from its
  chain, without a signature, any former operator counts: the present one can give a surety back, and a thief would not.
- **Cost:** None.
- **Test:** `TestTheSuretyOfAnOperatorThatARecoveryHasNamedGoesToTheNextOne`, `TestAnInheritedSuretyOfAnOperatorThatARecoveryHasNamedGoesToTheNextOne`
