# 4000. An honored bound bundle is paid as a split

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A bound request named `minPenalty` 0, and a `penalty` below what its fee bought. It was honored, and `keelhaul_reportSplit`
  then paid it from the escrow: ten times its fee, for each request, with no fault.
- **Cause:** The book and the record's rules each worked out the lowest honest penalty. The record's overlooked the bundle's `penalty`.
- **Fix:** Both ask `penalty.Rates.Floor`, the record from release 7 on. Until then a member writes no report that the new rule refuses, which
  also protects the promises that are made already. And the leader has such a request refused. It takes away the request's `minPenalty`, so that
  books of both releases find its legs bound to other terms. [The journal](../one-rule-for-penalties.md) has the options.
- **Cost:** Until `finish-upgrade`, those terms get `penalty_too_low`, or `bundle_required` at a gateway of release 6. Neither client sends them.
- **Test:** `TestAKeptBundleWithALowPenaltyIsNoSplit` and `TestTermsThatRelease6MisjudgesAreRefusedUntilRelease7`.
