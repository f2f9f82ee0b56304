# 1910. After a power cut, `keelhaul_slots` gives the `finalBlock` 0

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A gateway was back before any leader or oracle.
- **Cause:** It gives a block that it does not know as 0. On a network older than five minutes, it then also gave the
  `openBlock` 1.
- **Fix:** `openBlock` follows the clock meanwhile. The gateway also asks the members and the chain, and leaves `finalBlock` out
  while nobody has told it. That was once undone for fear of older SDKs; see [unknown-is-no-value.md](../unknown-is-no-value.md).
- **Cost:** After a long stop, that `openBlock` counts the slots of a gap that is still to come.
- **Attempt:** [A second patch](../slots-without-a-final-block.patch) answers `unavailable` instead. The 0 is gone then,
  but so are the clock and `accepting: false`, which were right. `TestPromisesQueriesAndMetrics` failed, since
  `Client.Slots` gave up after 10 s. Clients read that clock before each request with an expiry, so the patch was
  dropped.
- **Test:** `TestAGatewayThatHasHeardNobodyDoesNotSayThatNoBlockIsFinal` and `TestAMemberOrAChainTellsTheFinalBlockWhileNoOracleDoes`.
