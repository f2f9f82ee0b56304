# 4511. Once, service fell to a third some seconds after a flood

- **State:** fixed
- **Found by:** [runs of overload.json](../runs/floods-of-release-7.md)
- **How it showed:** Only 5,000 of 15,000 requests a second were served for the run's last four seconds. The lead moved once in that run, on a starved host, and its audit was clean.
- **Cause:** The logs were not kept, so it is not proven for that run. The model shows the same if most writes take 100 to 300 ms: 30 to 50% of a light load was served, for as long as that lasted.
  One quick write made the distance short, and the slack for pauses was at most 100 ms. So [a grant's span](../grants.md#slow-writes) was shorter than a round trip, and each grant made the next one smaller.
- **Fix:** A span includes the time for long gaps between answers that come again, up to 1 s. So does that of a probe.
- **Cost:** In a flood behind such a disk, the leader's queue is longer by up to that time. In one of the test's 16 cases, 7% of the load is still refused.
- **Test:** `TestGrantsDoNotCollapseBehindASlowDisk`. Without the fix, two of its cases lose 34 and 61% of the load.
