# 1324. Two equal payouts were both confirmed, and one was made

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Three calls within a second all succeeded, and the recipient got one amount.
- **Cause:** They read the same nonce and signed the same bytes, so each took the other's copy for its own.
- **Fix:** Each call draws a tag, which the record keeps from release 5 on. The loser gets `nonce_too_low` from the clients.
  One client's calls for a key take turns, so they all succeed.
- **Cost:** An optional item in the action and in the checkpoint. Until `finish-upgrade`, and for older clients, two
  processes can still be confused. A repeat that names a nonce still accepts any equal payout that has it.
- **Test:** `TestAnEqualPayoutOfAnotherCallIsNotTakenForThisOne`, `TestEachConfirmedPayoutHasANonceOfItsOwn`,
  `sdk/test/outcomes.test.ts`
