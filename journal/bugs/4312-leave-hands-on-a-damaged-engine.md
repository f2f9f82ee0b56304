# 4312. `leave` hands on an engine's damaged database unchecked, and reports success

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With one flipped bit in a cold table, stock geth crashed on a holder's balance.
- **Cause:** The fix of bug 4023 copied the database, and only what the last blocks touch was read.
- **Fix:** The engine's program reads every entry of the copy, and compares each frozen block with its hash. After damage `leave` refuses, and says
  what leaving without that directory costs.
- **Cost:** One more pass over the database.
- **Test:** `TestNoChainLeavesWithADamagedEngine`.
