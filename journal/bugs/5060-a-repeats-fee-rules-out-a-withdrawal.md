# 5060. A withdrawal's repeat ends in the final `fee_too_low`, and the first copy is then made

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A link held a withdrawal. A new client repeated it with its nonce and tag, and a `maxGasPrice` below the base fee. That
  ended in `fee_too_low`, the held copy landed, and a withdrawal anew made 10 ether of 5.
- **Cause:** Another client's repeat signs a transaction of its own. Both clients took a final refusal of that for one of the earlier copy.
  Since bug 4787, the two can differ in their fees.
- **Fix:** While the other client's copy may be on its way, such a refusal ends in `outcome_unknown`, unless the chain is unknown.
- **Cost:** The true reason is only quoted, for up to a minute.
- **Test:** `TestTheFeeOfARepeatSaysNothingOfAnotherClientsWithdrawal`, and its like in `sdk/test/unknown.test.ts`. Both fail without the fix.
