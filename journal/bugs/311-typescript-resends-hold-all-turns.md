# 311. In the TypeScript SDK, resends for a halted chain hold up other chains for as long as it is down

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A service kept resending 64 payments on a frozen chain after `outcome_unknown`. Payments on another
  chain took up to 10 s.
- **Cause:** No refusal of a halted chain settles a request that may have run, so each resend kept its turn for ten
  seconds. The fix of bug 290 covered only look-ups.
- **Fix:** Such resends share the look-ups' half of the turns. So does a first attempt that may have run, from the
  moment at which it is refused because of its chain. Bug 373 came of this, and changed it.
- **Cost:** Such calls wait behind one another, and so do resends for healthy chains.
- **Test:** "resends for a halted chain leave turns for other calls" and "first attempts for a halted chain leave turns
  for other calls" in the SDK, which fail without the fix. The tester's script now passes.
