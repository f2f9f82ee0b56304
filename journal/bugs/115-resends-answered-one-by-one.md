# 115. Resent wallet transactions are requested again strictly one at a time

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With the sequencers away, 500 resends were answered at one every 3 s.
- **Cause:** Each further request waited until all earlier sends of its sender had ended, and then began new time
  limits.
- **Fix:** No send waits for another. A request that overtakes its predecessor is held like any high nonce (bug 97), and
  held transactions are forwarded together. One limit of 5 s covers the whole call, and nothing is forwarded after it,
  or for a client that has gone.
- **Cost:** None.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestABrokenPromiseSaltsTheNext`.
