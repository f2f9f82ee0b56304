# 4011. `remove-chain` closes a joined chain with a payout on its way

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The closed chain credited 5 ether, which nobody could withdraw any more.
- **Cause:** The first check left out pending payouts, and nothing checked again.
- **Fix:** If no balance is to move, pending payouts count as a loss. The order carries what the operator gives up, and the record leaves the chain
  open if it has more, or has more coming. Before `finish-upgrade` the members check that.
- **Cost:** A new rule of release 7. With the chain down, `--abandon` must cover pending payouts, although they go back to their payers.
- **Test:** `TestAChainThatKeepsItsStateIsNotClosedOnAPayout`, `TestAChainStaysOpenIfAPayoutHasOvertakenItsRemoval`.
