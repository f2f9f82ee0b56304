# 1333. A request for the next block only was executed in a later one

- **State:** partly fixed
- **Found by:** an independent check
- **Kind:** wrong answer
- **Known issue:** Over plain JSON-RPC, a delay of up to 1 s that the gateway has not yet noticed can move
  `maxBlocksAhead` on to later blocks. Both clients name exact blocks (G49).
- **How it showed:** While a chain restarted, a bundle with `maxBlocksAhead: 1` was held for 2.7 s, and promised a block
  late.
- **Cause:** The book counted from its own first sight of the request, whatever time it had spent in a hold, a failover
  or a stall.
- **Fix:** The gateway stamps a request that names `maxBlocksAhead` with the cut-off of its arrival, and
  `Book.lastBlockFor` counts from that. A limit in `blocks` would have changed the hash of a bound bundle. A request
  that is not held gets a second for its way. The first try gave it 50 ms, and a busy host then refused 26 of 3,600
  requests. An independent check also found that a new gateway stamped nothing, so that now holds such a request until
  it hears a leader. A request gets no second if the gateway knows of a fault: it has stood still, has no leader, or has
  not heard that for 250 ms.
- **Cost:** Six bytes in such a request. It now gets `unavailable` in a restart that crosses a cut-off: its terms win
  over G30. The rule starts at `finish-upgrade`. The default of three blocks still counts from the book.
- **Test:** `TestBlocksAheadCountFromTheArrivalAtTheGateway`, `TestARequestNamesTheBlocksThatWereOpenAtItsArrival`,
  `TestANewGatewayHoldsTermsUntilItHearsALeader` and `TestARequestThatAFaultDelaysGetsNoAllowance`.
- **Still open:** A fault that begins just as the request arrives can still move it on. A request that arrives just
  before a cut-off must be either moved or refused, and a healthy network should not refuse it.
  `TestARequestThatIsNotHeldCountsFromItsArrival` is expected to fail.
