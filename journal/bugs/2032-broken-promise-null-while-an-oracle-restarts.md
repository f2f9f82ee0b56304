# 2032. A broken promise reads as null while an oracle that prunes later restarts

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Both look-ups said `broken`, then null during the restart, and then `broken` again.
- **Cause:** The fix of bug 1751 did without an absent oracle that held up to half as much again, whatever its settings.
- **Fix:** Oracles state their settings. If those differ, an absent oracle is needed whenever its record began earlier.
- **Cost:** With such settings, an unknown hash is `unavailable` while that oracle is away. With equal ones, a promise
  that only one oracle has yet pruned still counts as pruned while the other is away.
- **Test:** `TestAnUnknownHashIsRuledOutWhileAnOracleThatPrunesIsAway`
