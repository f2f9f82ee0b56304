# 3105. An engine that loses its disk behind a backlog of slow contracts misses deadlines

- **State:** fixed
- **Found by:** an independent check of results and pruning
- **How it showed:** A client sent a leg of 16.7 million gas (0.9 s) every 0.7 s, until the final block was 17 s behind. Then the engine's disk was wiped. The import of the copy took 0.3 s,
  and 16 of 57 promises were broken. A run beside it, with a longer backlog and no fault, broke none.
- **Cause:** The backlog may take two thirds of the grace period, and the blocks after the copy another half. The two bounds knew nothing of each other.
- **Fix:** The blocks after the copy may take a third, less the time by which the next block is overdue. So a chain that is 9 s late copies its state after every second of work. An engine
  without a disk takes a copy by the same bound.
- **Measured:** On real processes, the engine was stopped for 78% of the time, which made a leg of 16.7 million gas take 0.85 s. One was sent every 0.3 s, and then the engine was wiped. Each is one run.

  | | wiped after | the next block was overdue by | broken promises |
  | --- | --- | --- | --- |
  | before | 40 s | 13.7 s | 11 of 67 |
  | after | 33, 40 and 47 s | 10.8, 12.2 and 17.1 s | 0 of 64, 64 and 66 |
- **Weighed:** To count the gas since the copy toward the sequencers' bound would close a healthy chain whenever a copy is slow.
- **Cost:** A busy chain copies its state about one and a half times as often, still in at most a ninth of its time. The bound leaves out the import, so a chain with a large state needs a standby, as before.
- **Test:** `TestTheBlocksAfterACopyLeaveTimeForTheBacklog`. The runs above need a minute of contracts at a known speed, and are no test.
