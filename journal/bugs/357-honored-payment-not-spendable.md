# 357. A payment that reads `honored` cannot be spent yet

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Payees spent a payment with `keelhaul_promise` as soon as its verdict was `honored`. 15 of 40 got
  `insufficient_funds`.
- **Cause:** The oracles get a settlement block at once. The sequencers ask for it every 100 ms, and the book then
  credits its legs a few at a time, which at full load takes most of a second. Bug 165 covered only wallets' sends.
- **Fix:** A request that the promised credits cover waits in the book until they are final there; see
  [waiting-in-the-book.md](../waiting-in-the-book.md). An earlier fix held verdicts back at the gateway, which did not
  help whoever read an oracle, and is gone.
- **What was tried for the rest:** Before it passed `insufficient_funds` on, the gateway read the sender's `finalized`
  balance and its nonce, and said `unavailable` if these covered the request. On the real system, 80 payees spent as soon
  as an oracle said `honored`. The 40 idle ones no longer got `insufficient_funds`, but 21 were refused all the same. Of
  the 40 with an open leg, 12 still got it, because only the book knows what open legs cost, and the book is what is
  behind. And every true refusal waited for the chain's proof: a tenth took over 214 ms, instead of 19. So the attempt
  was dropped.
- **Cost:** Such a call can take seconds.
- **Test:** `TestThePendingBalanceIsWhatARequestMaySpend` and `TestACreditThatDoesNotComeEndsTheWait`.
