# 2741. A chain whose fsync hangs gets promises for 17 s more

- **State:** fixed
- **Found by:** an independent check of the receipt's new path
- **How it showed:** At 300 requests a second, with the faults `{"at": 4.1, "do": "fsync", "target": "ferrow", "ms": 45000, "for": 45}` and
  `{"at": 4.1, "do": "stall", "target": "quay", "for": 45}`. Quay was refused at once, and 171 of its legs missed. Ferrow was served until
  second 21, and 1,772 missed. A real disk that stalls behaves as Ferrow's did, since the page cache takes the writes.
- **Cause:** A pong used to wait for the fsync of the legs before it. It now carries `Saved.WaitMs`, which only the watermark reads.
  `chooseWindow` closes such a chain only once its finality is half a grace period late.
- **Fix:** A node whose fsync has taken 4 s says that it is stalled, as one without an engine does. So a standby still covers it, and a
  leader of release 5 obeys too. The limit is not `lag_limit`, because a disk that is merely slow breaks nothing, and should cost no refusal (G58).
  Our first limit was 1 s, with which 185 legs missed. But on a busy disk a log paces its own writes for up to 2.5 s.
- **Test:** `TestAChainWhoseFsyncHangsAsksForNoPromises`.
- **What remains:** A review asked to time the fsync apart from the log's pacing, and so to close the chain after 1 s. That was weighed, and not built. Until an fsync ends, nothing tells one that
  hangs from one that is slow. A chain with fsyncs of 3.5 s keeps every promise ([4071](4071-a-slow-chain-seals-too-late.md)), and a shared disk stalls for over a second now and then. So a lower limit refuses requests
  that would be kept, in the common case, and still breaks a second's promises in the rare one. To end it, a block would have to become final without its chain's disk. A standby does that.
