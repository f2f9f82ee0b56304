# 289. The TypeScript SDK's claims wait for their turn until the claim window has closed

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With thousands of receipts to claim after the operator's nodes were lost, many were never claimed.
- **Cause:** The fix of bug 261 allowed 32 claims at once, and each is answered only by the next settlement block.
- **Fix:** Claims that wait for a turn are sent together, 64 in a batch. So a client can make about 2,000 in each block,
  as far as the node's rate limit allows.
  Bug 313 showed that this was not enough, and changed it.
- **Cost:** A claim is answered when its whole batch is.
- **Test:** "claims that wait for a turn share one" in the SDK, which fails without the fix. The tester's script now
  passes.
