# 261. A burst from many accounts makes the TypeScript SDK time out its own calls

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** On a healthy network, many of 2,000 payments from as many accounts failed.
- **Cause:** The fix of bug 87 paced each account's loop by itself. Thousands of accounts still opened a connection
  each, and signed and verified for seconds while their timers ran.
- **Fix:** A client works on 64 batches at once. The others wait for their turn, and their timeouts start only then.
- **Cost:** In an outage, or behind 64 slow signers, the calls beyond the first 64 wait longer than ten seconds, as
  those in one account's queue already did.
- **Test:** "a burst from many accounts takes turns" in the SDK, which fails without the fix. The tester's script now
  passes.
