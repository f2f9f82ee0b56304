# 2051. A quote left out the price of a new account, and the clients did not pay it

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** At full tables, `send --quote` said 0.1 gwei. The same `send` gave up at an `account_limit` that
  named 10 gwei.
- **Cause:** The quote did not ask for that price. The error's `data` lacked the documented `minGasPrice`, and the
  clients signed again only after `underpriced`.
- **Fix:** A quote prices a new recipient, the error has its data, and both clients pay up to their ceiling. A quote's
  leg takes a `value`, or else a call that pays nothing would be quoted a hundred times too high.
- **Cost:** The clients' quotes need a gateway of this release. A quote still knows no sender, so a new sender learns
  its price from the refusal. Requests that are signed again behind such a request offer its price too, as after
  `underpriced`.
- **Test:** `TestAQuoteHasThePriceOfANewRecipient` and `TestThePriceOfANewAccountIsPaidUpToTheCeiling`, which fail
  without the fix, and `sdk/test/fees.test.ts`.
