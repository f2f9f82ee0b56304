# 357. A payment that reads `honored` cannot be spent yet

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** Payees spent a payment with `keelhaul_promise` as soon as its verdict was `honored`. 15 of 40 got
  `insufficient_funds`.
- **Cause:** The oracles get a settlement block at once. The sequencers ask for it every 100 ms, and the book then
  credits its legs a few at a time, which at full load takes most of a second. Bug 165 covered only wallets' sends.
- **Fix:** The leader's heartbeat names the settlement block that the book has credited. A gateway holds a verdict back
  until then, in `keelhaul_getVerdict`, `keelhaul_getVerdicts`, pages of events and subscriptions. It waits for at most
  a second, and not at all for a leader that has credited no block for a second longer than a block takes, because
  verdicts must not depend on the sequencers. Asking again in the gateway, as for wallets, would admit a sender's
  requests out of order (G12). Asking settlement before each refusal would let anyone without funds hold up the log.
- **What was tried for the rest:** Before it passed `insufficient_funds` on, the gateway read the sender's `finalized`
  balance and its nonce, and said `unavailable` if these covered the request. On the real system, 80 payees spent as soon
  as an oracle said `honored`. The 40 idle ones no longer got `insufficient_funds`, but 21 were refused all the same. Of
  the 40 with an open leg, 12 still got it, because only the book knows what open legs cost, and the book is what is
  behind. And every true refusal waited for the chain's proof: a tenth took over 214 ms, instead of 19. So the attempt
  was dropped.
- **Cost:** A new verdict comes up to about 130 ms later through a gateway, and up to a second later under load. The
  heartbeat has one more field.
- **Test:** `TestAVerdictIsShownOnceItsPaymentCanBeSpent`, which fails without the fix.
  `TestAnHonoredPaymentCanBeSpentAtALeaderThatIsBehind` is expected to fail.
- **Known issue:** For a moment after a payment is final, `keelhaul_promise` can refuse to spend it, with
  `insufficient_funds`. A gateway holds the verdict back until that is over, so this shows if the news came from an
  oracle, a member or a chain's `finalized` block, or if the leader is over a second behind or is changing. Send the
  request again.
