# 2051. A quote left out the price of a new account

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** At full tables, `send --quote` said 0.1 gwei. The same `send` gave up at an `account_limit` that
  named 10 gwei.
- **Cause:** A quote knows no value, and did not ask the rule for full tables. The error's `data` lacked the documented
  `minGasPrice`, and the clients signed again only after `underpriced`.
- **Fix:** The error has its data, and both clients pay up to their ceiling. A quoted leg with a new recipient has
  `gasPriceWithValue` or `refusesValue`, and both clients apply those to a call with value. A call that pays the price
  whatever its value has it in `gasPrice`. An earlier fix put a `value` into the request, and was undone: gateways of
  release 4 refused such quotes, and released clients were quoted a hundred times too much for calls that pay nothing.
- **Cost:** Two fields in the leader's answer, which release 4 skips. Its clients ignore the new members, and so get the
  old quote. Requests that are signed again behind such a request offer its price too, as after `underpriced`. That was
  seen to be 150 times their fee.
- **Test:** `TestThePriceOfANewAccountIsPaidUpToTheCeiling` and `TestAQuoteDescribesTheRequestThatWouldBeSent`, which
  fail without the fix, and the same cases in the SDK. `TestAQuoteHasThePriceOfANewRecipient` compares quotes with
  admission.
