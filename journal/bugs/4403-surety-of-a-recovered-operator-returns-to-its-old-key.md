# 4403. The surety of an operator that a recovery has named returns to its replaced key

- **State:** partly fixed
- **Kind:** loss
- **Known issue:** If a recovery has named the operator, and a second successor inherits a surety that this key has paid, the surety goes back to
  that key even after its replacement.
- **Found by:** an independent check of the fix of bug 4264, which had caused it
- **How it showed:** `recover apply --successor --operator` named a key, which paid 5 ether of surety and was then replaced. When the chain
  left, that key got the 5 ether.
- **Cause:** The rule told who was the operator from the transactions that name one, and a recovery makes none.
- **Fix:** A deposit's own signature tells. Only for an inherited deposit, whose signature is for another network, do those transactions.
- **Test:** `TestTheSuretyOfAnOperatorThatARecoveryHasNamedGoesToTheNextOne`
- **No test:** The rest needs two successors and two replaced keys. It is known from reading.
