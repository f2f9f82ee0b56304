# 1333. A request for the next block only was executed in a later one

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** While a chain restarted, a bundle with `maxBlocksAhead: 1` was held for 2.7 s, and promised a block
  late.
- **Cause:** The book counted from its own first sight of the request, whatever time it had spent in a hold, a failover
  or a stall.
- **Fix:** The gateway stamps a request that names `maxBlocksAhead` with the cut-off of its arrival, and
  `Book.lastBlockFor` counts from that. A limit in `blocks` would have changed the hash of a bound bundle. The stamp
  allows 50 ms for the way, so that a healthy network refuses nothing more.
- **Cost:** Six bytes in such a request. It now gets `unavailable` in a restart that crosses a cut-off: its terms win
  over G30. The rule starts at `finish-upgrade`. The default of three blocks still counts from the book.
- **Test:** `TestBlocksAheadCountFromTheArrivalAtTheGateway`, `TestARequestNamesTheBlocksThatWereOpenAtItsArrival`
