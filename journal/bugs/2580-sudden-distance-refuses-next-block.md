# 2580. A link that suddenly gets longer refuses a few requests for the next block

- **State:** open
- **Found by:** a workload with the fault `distance`
- **Kind:** slow or stopped
- **Known issue:** If the leader's links suddenly get about 80 ms longer, a few requests with `maxBlocksAhead: 1` can get
  `unavailable` before the lead has moved (G58).
- **How it showed:** At 2,000 requests a second, 1 of 12 such faults refused 4 requests, about 400 ms after it began.
- **Cause:** The book found that their blocks had closed on their way. A request has 1 s for that way, counted from the cut-off that its
  gateway last heard of. In the simulation, 80 ms of distance moved the cut-off from 322 to 1,133 ms within 300 ms: six round trips of a
  failover, the jitter of the sudden silence, and the commit margin. That leaves under 200 ms, and the way alone then takes 160. The
  cut-off must move, or a failover would break promises, and then the block is closed. To refuse nothing, the request would have to get a
  later block than it allows. At 2,000 a second, one request also got `unavailable` as a leader with fsyncs of 50 ms made way.
- **No test:** It needs a cut-off within a few tens of milliseconds of the fault, at a real gateway. The simulation of the cores
  does not fix a request's blocks at its arrival.
