# 1369. `eth_estimateGas` passed transactions that every send refuses

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A payment to the deposit vault, and more bytes than a block holds.
- **Cause:** The trial had a list of rules of its own, and the limits with which its node had started.
- **Fix:** It asks the book's functions for reserved addresses, a block's space and a recipient's share, with the present
  limits.
- **Cost:** A chain does not know which deposits are announced, so a deposit cannot be estimated. The refusal names its gas.
- **Test:** `TestATrialRefusesWhatEverySendWould`
