# 1373. A quote ignored the tip and the minimum penalty

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `send --quote --tip 100` showed a thousandth of the price and the penalty.
- **Cause:** The clients passed on only `penalty`.
- **Fix:** They take the lowest prices from the gateway, and apply the code with which they sign. Both read one table of
  cases.
- **Cost:** None.
- **Test:** `TestAQuoteDescribesTheRequestThatWouldBeSent`, `sdk/test/terms.test.ts`
