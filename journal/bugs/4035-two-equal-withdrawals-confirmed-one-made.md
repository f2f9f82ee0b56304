# 4035. Two equal withdrawals are confirmed, and one is made

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** One withdrawal's request was lost, and an equal one took its nonce. The repeat of the first returned the
  second as its own, in both clients.
- **Cause:** A repeat knew no hash, and compared only the amount.
- **Fix:** Each withdrawal has a [tag](../one-way-to-an-unknown-outcome.md), which its transactions carry in the unpaid part of
  their fees. A repeat names it, as that of a payout does. A repeat without one takes the tag of the oldest equal call that its
  client remembers as unknown, and that holds for payouts too.
- **Cost:** A repeat from another client reads the transaction from its chain, and stays unknown if that is pruned.
- **Test:** `TestTheRepeatOfALostAnswerFindsItsOwnEffectAndNoEqualOne`, `TestAnotherClientTellsAWithdrawalByItsTag`, and
  `sdk/test/unknown.test.ts`.
