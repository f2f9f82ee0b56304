# 1427. A request that had waited over 2 s was never repriced

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** 6 of 30 transfers for a later block ended in `expired` on a healthy network.
- **Cause:** The clients gave an attempt up after 2 s, and then could believe no refusal.
- **Fix:** After 1.4 s they ask for the receipt. A prompt `unavailable` means that the request waits, and the attempt
  goes on. Signing anew beside an unknown copy was rejected: if both end unknown, the caller can resolve only one. A
  plain probe was rejected too, since it says nothing of a connection that has died.
- **Cost:** One look-up every 1.4 s for a waiting request, in place of one copy every 2 s.
- **Test:** `TestTheRefusalOfARequestThatHasWaitedIsBelieved`, `sdk/test/terms.test.ts`
