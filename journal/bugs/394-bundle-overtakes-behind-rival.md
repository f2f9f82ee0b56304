# 394. A bundle overtakes the transaction behind one that waits for a rival

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** In a batch of a refused nonce 0, a valid nonce 0, nonce 1 and a bundle, the bundle took nonce 1, or
  got `nonce_too_high` with nonce 2.
- **Cause:** Left over by the fix of bug 363. Nonce 1 has no rival, so it was forwarded early and then held for its gap.
  The bundle waited only until nonce 0 was forwarded.
- **Fix:** A bundle waits for the answers to the transactions that wait for a rival, and to those of their senders that
  followed them on its connection. Since bug 398, it waits only for those of its own senders.
- **Cost:** Such a bundle waits a few round trips instead of one, and still for at most 3 s.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestAGapHoldsUpNobodyAndKeepsItsNonceOnceItIsFilled`.
