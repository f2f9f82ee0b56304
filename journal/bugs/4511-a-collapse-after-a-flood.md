# 4511. Once, service fell to a third some seconds after a flood

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** In one run of five, on a starved host, only 5,000 of 15,000 requests a second were served from 6 s after a flood, for no known cause (G16).
- **Found by:** [runs of overload.json](../runs/floods-of-release-7.md)
- **How it showed:** It lasted for the run's last four seconds. The lead moved once in that run, and its audit was clean.
- **Cause:** Not known, since the logs were not kept. The shared disk may have stalled, or [the grants](../grants.md) may stay too small after a change of leader.
- **Fix:** None yet.
- **No test:** It has not recurred.
