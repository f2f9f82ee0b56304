# 2051. A quote leaves out the price of a new account

- **State:** partly fixed
- **Found by:** an independent check
- **How it showed:** At full tables, `send --quote` said 0.1 gwei. The same `send` gave up at an `account_limit` that
  named 10 gwei.
- **Cause:** A quote knows no value and no sender. The error's `data` lacked the documented `minGasPrice`, and the
  clients signed again only after `underpriced`.
- **Fix:** The error has its data, and both clients pay up to their ceiling. A `value` in a quote's leg was built and
  undone. An independent check showed that gateways of release 4 then refused the clients' quotes, and so `send --bind`,
  and that released clients were quoted a hundred times too much for calls that pay nothing.
- **Cost:** Requests that are signed again behind such a request offer its price too, as after `underpriced`. That was
  seen to be 150 times their fee.
- **Test:** `TestThePriceOfANewAccountIsPaidUpToTheCeiling`, which fails without the fix, and `sdk/test/fees.test.ts`.
  `TestAQuoteHasThePriceOfANewRecipient` is expected to fail.
