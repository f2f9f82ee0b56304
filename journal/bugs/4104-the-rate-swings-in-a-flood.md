# 4104. In a flood, the rate that is served swings, and answers take up to 7 s

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** Beyond the capacity of separate machines, the rate served swung between 39,000 and 99,000 a second, and answers took up to 7 s. That breaks G16.
- **No test:** It takes a flood on separate machines. The models of overload do not show it.
- **Found by:** an independent check on separate machines
- **How it showed:** With 90,000 a second offered for a minute, about 62,000 were served, while the leader was half idle.
- **Cause:** Not proven; probably that of bug 4103.
- **Fix:** None was tried.
