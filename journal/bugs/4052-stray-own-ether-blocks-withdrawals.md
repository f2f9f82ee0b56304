# 4052. On a joined chain, stray own ether makes the clients refuse every withdrawal

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A contract forced 100 of the chain's own ether into the deposit vault. `available` was then 0, beside a supply of 5.
- **Cause:** `available`, and `remove-chain --keeps-state`, took stray ether out of the supply. A joined chain's own ether was never in it.
- **Fix:** Neither does so on a chain that has brought a state. The rule that credits withdrawals never did.
- **Cost:** None.
- **Test:** `TestAJoinedChainsStrayEtherHoldsUpNoWithdrawal`.
