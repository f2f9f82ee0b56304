# 1751. While one oracle is down, an unknown hash is `unavailable` once the record is pruned

- **State:** open
- **Found by:** reading the fix of bug 1331
- **How it showed:** `keelhaul_getTransactionStatus` gave null before. A statement from the start, which said `pruned`, is
  `unavailable` too.
- **Cause:** The fixes of bugs 1331 and 1346 wait for any oracle that may be an archive, and a gateway cannot tell which
  are.
- **Fix:** None yet. The list of nodes could name the archives. The wrong null of bug 1331 was worse.
- **Test:** `TestAnUnknownHashIsRuledOutWhileAnOracleThatPrunesIsAway` is expected to fail.
