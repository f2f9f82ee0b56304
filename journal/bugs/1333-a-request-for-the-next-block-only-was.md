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
- **Test:** `TestBlocksAheadCountFromTheArrivalAtTheGateway`, `TestARequestThatIsNotHeldCountsFromItsArrival`,
  `TestANewGatewayHoldsTermsUntilItHearsALeader` and `TestARequestThatAFaultDelaysGetsNoAllowance`.
- **Later:** Keelhaul's clients name an exact `max` in every request. An allowance of 300 ms broke G32 in failovers on a busy host.
  Without any allowance, a calm network refused 21 of 44,919 requests, and a rolling restart broke G30 in three runs of six.
  See [limits-by-any-clock.md](../limits-by-any-clock.md).
- **What remains:** A request that arrives a moment before a cut-off cannot reach the book in time. So it must be either refused, against
  G30 to G32, or counted from the next block. `maxBlocksAhead` does the second for at most 1 s, and `max` does the first.
  Some allowance is needed, but nothing proves that it must be a whole second. One that grows only in a failover is untried.
