# 2580. A link that suddenly gets longer refuses a few requests for the next block

- **State:** open
- **Found by:** a workload with the fault `distance`
- **Kind:** slow or stopped
- **Known issue:** If the leader's links suddenly get about 80 ms longer, a few requests with `maxBlocksAhead: 1` can get
  `unavailable` before the lead has moved (G58).
- **How it showed:** At 2,000 requests a second, 1 of 12 such faults refused 4 requests, about 400 ms after it began.
- **Cause:** The book found that their blocks had closed on their way. Most likely the cut-offs, which grow with the round trip, moved by
  more than is left of the 1 s that a request has for that way.
- **No test:** It needs a cut-off within a few tens of milliseconds of the fault, at a real gateway. The simulation of the cores
  does not fix a request's blocks at its arrival.
