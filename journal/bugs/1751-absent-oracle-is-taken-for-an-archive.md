# 1751. While one oracle is down, an unknown hash is `unavailable` once the record is pruned

- **State:** partly fixed
- **Found by:** reading the fix of bug 1331
- **Kind:** missed answer
- **In short:** While an oracle is down, the look-up of an unknown hash can be `unavailable`.
- **Known issue:** The look-up of an unknown hash is `unavailable` on a pruned network with an oracle that was already down
  when the gateway was added, or that went down while the gateway was stopped, or if the gateway was stopped for over ten minutes (G28).
- **How it showed:** `keelhaul_getTransactionStatus` gave null before. A statement from the start, which said `pruned`, is
  `unavailable` too.
- **Cause:** The fixes of bugs 1331 and 1346 wait for any oracle that may be an archive, and a gateway cannot tell which
  are.
- **Fix:** Each gateway asks each oracle every 5 s whether it prunes, and how far back it reaches
  (`resolver/archives.go`). It does without one that has the others' settings, and that held at most half as much again as the oracle
  which answers. While such an oracle is away, the gateway saves that in `absent-oracles`, so that a restart does not lose it. It does not
  believe a file that is over ten minutes old, since the oracle may have become an archive meanwhile.
- **Cost:** A gateway writes a small file once a minute while an oracle that prunes is away, and once when that returns.
- **Test:** `TestAnUnknownHashIsRuledOutWhileAnOracleThatPrunesIsAway` and `TestARestartedGatewayDoesWithoutAnAbsentOracleThatPrunes`, which fail without
  the fix, and `TestWhatIsSavedOfAnAbsentOracleEndsWithItsReturnOrWithTime`.
- **Still open:** A gateway that has never heard the absent oracle must take it for an archive. The other oracles could pass on what they know of it, which was not tried.
  `TestANewGatewayDoesWithoutAnAbsentOracleThatPrunes` is expected to fail.
