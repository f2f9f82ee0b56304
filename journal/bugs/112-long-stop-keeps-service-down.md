# 112. After a stop, service stays down for a minute for each day of the stop

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** After seven days, `keelhaul up` gave up after five minutes and stopped every node.
- **Cause:** Every missed slot becomes a block, a settlement block took 4,096 of them, and a chain gets no promises
  until all are final.
- **Fix:** A settlement block takes 65,536, and members no longer read a log entry for each (bug 67). `up` goes on
  waiting while a long backlog shrinks. The wait still grows with the stop. Holding a run of empty blocks as one item of
  the record would shorten it, but changes what every reader of the record gets, and was not built. It could not end the
  growth either. Each slot has a block whose hash covers its parent's, so the chain and then settlement must compute
  every hash in turn before a new block is final. We measured 1.5 s for one such pass over 30 days of one chain, so the
  two passes alone reach 3 s after a month. Only skipping block numbers avoids that, and the record promises that none
  is skipped.
- **Cost:** During a catch-up, settlement blocks take up to 8 MB. Gateways therefore read the newest block with the new
  page `{list: "none"}`.
- **Test:** `TestUpWaitsForAsLongAsALongBacklogShrinks`, which fails without the longer wait.
  `TestTheBlocksOfALongStopAreFinalWithinThreeSeconds` is expected to fail. The tester's script was adapted to leave out
  `--port`, which `up` now refuses for its configuration. It still fails: on four busy cores, 40% of seven days' blocks
  were final after its 60 s.
- **Known issue:** After a long stop, every missed slot is sealed and recorded as an empty block before promises resume.
  Seven days took 96 s on eight cores. Before the members kept copies of the blocks it was 42 s, in
  [one run each](../runs/old-scripts-check.md).
