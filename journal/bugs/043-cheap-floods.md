# 43. Some floods cost their sender little, and slow others

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed six: resent wallet transactions, large requests that the book refuses, old
  repeats, TLS key updates, readers of whole blocks, and memory beyond `memory_mib`. G44 names them as its limit.
- **Cause:** Each is work that is charged to its client at less than it costs. A refused request pays no fee, and takes
  the log's capacity like any other.
- **Fix:** Not attempted, and the six were not measured again. The rate limits bound each of them for one address: at
  the public 500 units a second, filling the log takes over a hundred addresses. Keeping refused requests out of the log
  would need the leader to decide before it replicates, and charging for them would need accounts for clients. Both are
  new designs.
- **Cost:** none
- **Test:** `TestAFloodOfRefusedRequestsDelaysNobody` is expected to fail. It shows only the flood of refused requests.
- **Known issue:** Floods of refused large requests, of resent or old requests, of TLS key updates or of whole-block
  reads can slow other clients at little cost, and a gateway can use almost three times its `memory_mib`.
