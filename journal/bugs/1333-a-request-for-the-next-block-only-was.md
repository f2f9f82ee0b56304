# 1333. A request for the next block only was executed in a later one

- **State:** partly fixed
- **Found by:** an independent check
- **Kind:** wrong answer
- **Known issue:** A request that reaches its gateway within 1 s before a cut-off, and the leader after it, counts `maxBlocksAhead` from
  the block after. A `max` in `blocks`, which both clients name, is exact (G49).
- **How it showed:** While a chain restarted, a bundle with `maxBlocksAhead: 1` was held for 2.7 s, and promised a block
  late.
- **Cause:** The book counted from its own first sight of the request, whatever time it had spent in a hold, a failover
  or a stall.
- **Fix:** The gateway stamps a request that names `maxBlocksAhead` with the cut-off of its arrival, and
  `Book.lastBlockFor` counts from that. A limit in `blocks` would have changed the hash of a bound bundle. A request
  that is not held gets a second for its way. The first try gave it 50 ms, and a busy host then refused 26 of 3,600
  requests. An independent check also found that a new gateway stamped nothing, so that now holds such a request until
  it hears a leader. A request gets no second if the gateway knows of a fault that has lasted as long: it has stood still,
  or has heard no leader (bug 4101).
- **Cost:** Six bytes in such a request. It now gets `unavailable` in a restart that crosses a cut-off: its terms win
  over G30. The rule starts at `finish-upgrade`. The default of three blocks still counts from the book.
- **Test:** `TestBlocksAheadCountFromTheArrivalAtTheGateway`, `TestARequestThatIsNotHeldCountsFromItsArrival`,
  `TestANewGatewayHoldsTermsUntilItHearsALeader` and `TestARequestThatAFaultDelaysGetsNoAllowance`.
- **Later:** Keelhaul's clients name an exact `max` in every request. An allowance of 300 ms broke G32 in failovers on a busy host.
  Without any allowance, a calm network refused 21 of 44,919 requests, and a rolling restart broke G30 in three runs of six.
  See [limits-by-any-clock.md](../limits-by-any-clock.md).
- **An allowance that grows only in a failover** cannot end it. Requests are as late behind a leader that is merely slow, before any
  failover. With 300 ms, a leader that became 80 ms distant refused 11 of 49,842 requests in four such faults, and with 1 s none of about as many.
  Behind one that is stopped 90% of the time, they wait for most of a second. G58 allows no refusal there.
- **Attempt:** [A patch](../holding-the-cut-off.patch) drops the allowance, and has the leader keep a block open, for at most 1 s, until each gateway
  has said that its earlier requests are answered. It ends the wrong answer, but one silent gateway then makes the blocks 0.7 s late for
  everybody, so it is not applied. [The numbers](../limits-by-any-clock.md#holding-the-cut-off-for-the-gateways) are with the decision.
- **Still open:** No node can count from the client's call, since a late call and a slow link give it the same bytes at the same time. To count from the
  arrival at the gateway, either the request is refused or the block waits for it. The last case of `TestARequestThatIsNotHeldCountsFromItsArrival`
  is expected to fail.
