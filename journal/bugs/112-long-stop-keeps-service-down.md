# 112. After a stop, service stays down for a minute for each day of the stop

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After seven days, `keelhaul up` gave up after five minutes and stopped every node.
- **Cause:** Every missed slot becomes a block, a settlement block took 4,096 of them, and a chain gets no promises
  until all are final.
- **Fix:** First, a settlement block took 65,536, and members no longer read a log entry for each (bug 67). Seven days
  still took 96 s on eight cores. We then thought that only skipping block numbers could end the growth, since each hash
  covers its parent's. But the numbers can go on while the *times* jump. A chain now makes up for at most 1,500 slots,
  and delays all later blocks by the rest. See [gaps.md](../gaps.md).
- **Cost:** A chain's `offsetMs` grows after such a stop. Until `keelhaul admin finish-upgrade`, a network of release 1
  still seals every missed slot.
- **Test:** `TestChainsWithTheirOwnSlotsServeAfterAYearsStopAndThroughAFailover`,
  `TestAfterALongStopAChainSealsFewBlocksAndDelaysNoneThatMayHaveBeenUsed`, and the simulation's `stopForLong`. They
  replace `TestTheBlocksOfALongStopAreFinalWithinThreeSeconds`, whose backlog no longer arises.
