# 4071. While the sequencers are away, a slow chain breaks receipts that were delivered

- **State:** open
- **Kind:** broken promise
- **Known issue:** If all sequencers stay away for the grace period, a chain whose fsyncs take over 2 s seals its last block too late. Its promises break, even those with `waitFor: "delivered"` (G22).
- **Found by:** an independent check
- **How it showed:** With fsyncs of 2.2 to 3 s, every receipt of the chain's last block broke. At 1.6 s all were honored.
- **Cause:** The chain waits until four settlement blocks before the deadline, whatever its disk takes. With statuses over 1 s apart it never counts as having listened, and waits until two.
- **Fix:** None was tried. The spare blocks could include the chain's recent time from a seal to finality.
- **Test:** `TestAChainWithASlowDiskStopsWaitingInTimeForItsFsyncs` is expected to fail.
