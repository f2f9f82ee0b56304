# 395. A Go client with many new senders times out while it waits to read their nonces

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With no fault, one client 80 ms from its gateway paid from 200 new accounts a second. 1,216 of
  4,000 payments ended in `unavailable`, and the others took up to 10 s.
- **Cause:** The fix of bug 382 gave pending nonces the 8 turns of a chain's reads, which allows 100 a second on that
  link. The wait for a turn counts against a call's ten seconds.
- **Fix:** The leader answers pending nonces, so they share the 48 turns of requests. One chain's nonces get at most 32
  of them, because they are retried while that chain's accounts are imported. The SDK did not have the mistake: it reads
  a nonce within the turn of its batch, of which it has 64.
- **Cost:** A new sender takes two turns, so at 80 ms a client serves at most about 300 of them a second. While two or
  more chains are imported, a burst of their nonces can take all 48 turns, and hold up requests for the other chains.
- **Test:** `TestPendingNoncesOfOneChainGetMostTurnsButNotAll`, which fails without the fix.
