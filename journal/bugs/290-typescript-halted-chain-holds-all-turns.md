# 290. In the TypeScript SDK, look-ups on a halted chain hold up promises on other chains

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After 256 resends of old payments on a frozen chain, a payment on another chain waited for them.
- **Cause:** Each resend kept its turn (bug 261) for the ten seconds in which it tried to look its transaction up.
- **Fix:** A call gives its turn up before a look-up, and look-ups may take only half of the turns.
  Bug 311 showed that this was not enough, and changed it.
- **Cost:** Look-ups still wait behind one another, also those on healthy chains, and half as many run at once.
- **Test:** "look-ups on a halted chain leave turns for other calls" in the SDK, which fails without the fix. The
  tester's script now passes.
