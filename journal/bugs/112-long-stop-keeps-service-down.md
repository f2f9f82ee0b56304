# 112. After a stop, service stays down for a minute for each day of the stop

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** After seven days, `keelhaul up` gave up after five minutes and stopped every node.
- **Cause:** Every missed slot becomes a block, a settlement block took 4,096 of them, and a chain gets no promises
  until all are final.
- **Fix:** A settlement block takes 65,536, and members no longer read a log entry for each (bug 67). `up` goes on
  waiting while a long backlog shrinks. The wait still grows with the stop. To end that, the record would have to hold a
  run of empty blocks as one item, which changes what every reader of the record gets; that was not attempted.
- **Cost:** During a catch-up, settlement blocks take up to 8 MB. Gateways therefore read the newest block with the new
  page `{list: "none"}`.
- **Test:** `TestUpWaitsForAsLongAsALongBacklogShrinks`, which fails without the longer wait.
  `TestTheBlocksOfALongStopAreFinalWithinThreeSeconds` is expected to fail. The tester's script was adapted to leave out
  `--port`, which `up` now refuses for its configuration. It still fails: on four busy cores, 40% of seven days' blocks
  were final after its 60 s.
- **Known issue:** After a long stop, every missed slot is sealed and recorded as an empty block before promises resume.
  That takes at least 4 s for each day of the stop, and about 20 s on four busy cores.
