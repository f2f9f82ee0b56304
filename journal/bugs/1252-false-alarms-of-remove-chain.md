# 1252. remove-chain raises false alarms

- **State:** fixed
- **Found by:** an independent check, on real processes
- **How it showed:** While payouts arrived, it said that the chain had more than it was given, and advised `--abandon`.
  After an interrupted or simultaneous run had emptied the chain, it said that the balances had yet to move.
- **Cause:** It compared the balances with a supply from before their block. It also went on following a chain that had left.
- **Fix:** The first check allows for the payouts in between, and an emptied chain ends the following.
- **Test:** `TestAPayoutDuringTheCheckOfALeavingChainIsNoLoss`, `TestNoCommandWaitsForTheBlocksOfAnEmptiedChain`.
