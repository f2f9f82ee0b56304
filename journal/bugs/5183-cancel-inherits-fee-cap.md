# 5183. `cancel` and `replace` inherit a fee cap that the balance does not cover

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The cancellation of a transaction with a very high fee cap ended in `insufficient_funds`, although the account could pay a transfer's fee.
- **Cause:** To pass a waiting original, a new transaction outbids both its tip and its fee cap. Only the price that it then pays was limited, but the
  balance must cover the whole cap.
- **Fix:** In both clients, the call signs once more after `insufficient_funds`. A cancellation then offers the suggested price. A replacement whose
  original has a fee cap above its price outbids only that price, which buys its cover.
- **Cost:** One more request after that refusal. The cheaper version does not outbid an original that still waits.
- **Test:** `TestAFeeCapThatTheBalanceDoesNotCoverIsGivenUp`, and its like in `sdk/test/renewal-fees.test.ts`. Both fail without the fix. The gateways that play
  `replacements.json` demanded that every version outbids its original, and now do so until they have answered `insufficient_funds`.
