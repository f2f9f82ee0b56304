# 204. Four addresses switch off the wait for nonce gaps for every wallet

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** About half of an honest wallet's concurrent transfers were refused at once.
- **Cause:** The places for held transactions, from the fix of bug 97, went to whoever came first.
- **Fix:** A client must leave as many places free as it holds, which is the rule of the load shedder. There are now
  8,192, so that a lone client still gets 4,096.
- **Cost:** Twice as many transactions may be held.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestAClientGetsAtMostHalfOfWhatIsLeftOfTheWaitingRoom`.
