# 4110. At full load, receipts pause for 216 ms with no fault

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** At 40,000 requests a second on a quiet host, receipts once paused for 216 ms, and in other runs for half a second, for no known cause (G41).
- **No test:** Its cause is unknown, and it shows only in some runs at full load.
- **Found by:** an independent check
- **How it showed:** The p99.9 of the stage `forward` was 163 ms, and that of `replication` only 10.
- **Cause:** Unknown. It lay outside the leader's measured stages.
- **Fix:** None was tried.
