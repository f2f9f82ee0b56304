# 87. A burst makes the TypeScript SDK time out its own calls

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** On a healthy network, 70% of a burst ended in `outcome_unknown`.
- **Cause:** Signing and verifying a batch never let the event loop run, so answers lay unread until their timers fired.
- **Fix:** Both loops yield every 10 ms, and a batch's signature is recovered once. A burst from many accounts
  still timed out: see bug 261.
- **Cost:** none
- **Test:** "a burst lets other work run while it is signed" in the SDK, which fails without the fix. The tester's
  script now passes.
