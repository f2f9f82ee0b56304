# 3241. A successor credits a chain's forged transfer beyond the cap on withdrawals

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** A recovery took each surviving transfer to the vault that was no withdrawal for a deposit, up to the chain's whole supply.
- **Cause:** The lost blocks may have held its announcement.
- **Fix:** On a chain with a surety, such a transfer is stray. Counting it against the cap lost: a forged deposit to a surety raises a cap again.
- **Cost:** If the announcement of a true deposit from such a chain is lost, the operator has to refund it.
- **Test:** `TestASuccessorTakesNoUnannouncedDepositFromAChainWithASurety`. The judge of random recoveries now wants such a deposit stray, and still its payer's to the wei.
