# 467. The example relayer presents a broken promise when it repeats a request

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 412
- **How it showed:** The relayer's promise broke, and the depositor spent the 900 ether elsewhere. A repeat of the
  request, as after a crash, returned the old receipt, 12 blocks after its deadline. The example would have presented
  it.
- **Cause:** The guide said that the client checks that the deadline is still to come. It checks only that the receipt
  can still be claimed, since a repeat must return its old promise (G6).
- **Fix:** The example, now in `contracts/examples/relayer.js`, reads the verdict before it presents a receipt.
- **Cost:** One more read for each deposit.
- **Test:** "the relayer does not present a promise that has broken" in `contracts/test/bridge.test.js`, which fails
  without the fix.
