# 1362. A deposit whose nonce was used was awaited for ever, and blocked the next

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The repeat asked to be repeated, and a new deposit was refused for lack of supply.
- **Cause:** The record sees only hashes, so it cannot tell that a deposit is dead, and it subtracted each awaited one from
  the supply.
- **Fix:** From release 5 on it does so only on a chain with an advance, whose accounts can hold more than the supply. The
  command calls the deposit void once a final block has used the nonce.
- **Cost:** A dead deposit still takes 32 bytes of each settlement status, until its payer's next one lands.
- **Test:** `TestADeadDepositBlocksNoOther`
