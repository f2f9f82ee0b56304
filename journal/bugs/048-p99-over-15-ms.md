# 48. The p99 of 15 ms is not met

- **State:** open
- **Found by:** reading the journal and the documents
- **Kind:** slow or stopped
- **In short:** At full load, the p99 latency can be above 15 ms.
- **Known issue:** At full load the p99 latency can be [above the target of 15 ms](../../docs/performance.md). A virtual disk that all nodes share can turn slow, or stall for half a second (G41).
- **No test:** It is a latency, which depends on the machine.
- **How it showed:** At 40,000 requests a second, the previous version met it in some runs and missed it in others.
- **Cause:** On virtual machines, the host takes cores away. The fixes of bugs 17 and 19 then added two round trips to
  every receipt.
- **Fix:** [The stages now run side by side](../pipeline.md), which took the p99 from 23 to 13 ms. Threads that wait for
  a core [make most of the rest](../tail.md). [Release 4's figures](../runs/figures-of-release-4.md) have every run.
  [A trace](../spells.md) has since put each spell that it caught down to the disk or to withheld cores, and turns at checkpoints took 8% off p99.
- **Not explained:** In one run of restarts.json (seed 15011), long before its first fault, the p99 reached 3.1 s, and
  requests were refused for 8 s. The leader stayed, and at most 2 cores were stolen. The `fsync` stage was not kept.
- **Cost:** [The changes](../changes-of-the-fixes.md#speed) have the figures before and after the fixes.
- **Test:** `keelhaul bench --workload workloads/steady.json` shows it. No test is expected to fail, because tests do
  not assert on speed, which depends on the machine.
- **What remains:** At 40,000 requests a second the p99 latency is [8 to 9 ms](../runs/release-6-under-one-generator.md) on a 32-core
  machine, but over 15 while its one disk is slow. At 80,000 that disk is too slow, and without it the p99 is 29 ms.
- **Also reported as 1525, 1537 and 1539:** The ceiling of 138,000 requests a second, and latency that stays high long
  after a surge or a rewind. After stalls of 2 and 8 s it [was back within 4 s](../runs/cost-of-release-5.md#stalls), in
  six runs of six.
