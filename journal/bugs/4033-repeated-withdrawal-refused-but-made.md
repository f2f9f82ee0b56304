# 4033. The repeat of a withdrawal is refused, although the withdrawal is made

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A link failed just as the gateway had taken a withdrawal. The repeat with its nonce ended in `unavailable`,
  in both clients, and the ledger had the ether.
- **Cause:** Only requests and payouts remembered an unknown outcome, each in its own way. A withdrawal's repeat signed a new
  transaction, and returned each error as it was. So did a second `replace`.
- **Fix:** [One piece](../one-way-to-an-unknown-outcome.md) keeps every kind of call unknown until an error rules out all its
  copies. A withdrawal's repeat sends the first transaction again, and signs anew only once that has expired and the nonce is
  free.
- **Cost:** None.
- **Test:** `TestALostAnswerStaysUnknownUntilARefusalRulesOutEveryCopy`, and `sdk/test/unknown.test.ts`, with the cases of
  `promise/testdata/unknown-outcomes.json`.
