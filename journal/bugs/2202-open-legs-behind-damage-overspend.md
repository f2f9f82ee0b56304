# 2202. A recovery took open legs that spent what a damaged block had paid

- **State:** fixed
- **Found by:** a randomized test
- **How it showed:** A chain's last sealed block was damaged on its only disk. A leg of the next block spent ether from it,
  and was handed on all the same.
- **Cause:** Nothing checked the open legs against the accounts of the last intact block. No engine could have sealed the leg.
  On a simulated chain, the sender's balance would have wrapped around.
- **Fix:** The recovery executes the open legs, and takes none if a nonce does not fit or a sender lacks the ether.
- **Cost:** It copies an EVM chain's accounts once.
- **Test:** `TestAnEVMChainsOpenLegsBehindALostDepositAreCarriedIfTheyArePaidFor`
