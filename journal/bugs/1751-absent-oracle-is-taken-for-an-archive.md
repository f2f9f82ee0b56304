# 1751. While one oracle is down, an unknown hash is `unavailable` once the record is pruned

- **State:** partly fixed
- **Found by:** reading the fix of bug 1331
- **Kind:** missed answer
- **Known issue:** The look-up of an unknown hash is `unavailable` on a pruned network with an oracle that has been down
  since the gateway started (G28).
- **How it showed:** `keelhaul_getTransactionStatus` gave null before. A statement from the start, which said `pruned`, is
  `unavailable` too.
- **Cause:** The fixes of bugs 1331 and 1346 wait for any oracle that may be an archive, and a gateway cannot tell which
  are.
- **Fix:** Each gateway asks each oracle every 5 s whether it prunes, and how far back it reaches
  (`resolver/archives.go`). It does without one that has the others' settings, and that held at most half as much again as the oracle
  which answers.
- **Test:** `TestAnUnknownHashIsRuledOutWhileAnOracleThatPrunesIsAway`, which fails without the fix.
- **Still open:** A gateway that has never heard the absent oracle must take it for an archive.
  `TestANewGatewayDoesWithoutAnAbsentOracleThatPrunes` is expected to fail.
