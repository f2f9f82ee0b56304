# 4225. A repeated `replace` says that the originals have landed, although its replacement has

- **State:** fixed
- **Found by:** a tester of the clients
- **How it showed:** A replacement without calls ended `open`, and was repeated with its transactions. The winner was `original`.
- **Cause:** Any landed transaction that did what the original does was taken for that.
- **Fix:** A later version that does what the call does counts as a new transaction.
- **Cost:** None.
- **Test:** `TestAReplacementSaysWhichTransactionsHaveLanded` and `sdk/test/replace.test.ts`, with the case "an earlier renewal
  lands".
