# 4069. On a host with 50 nodes or more, an EVM chain's engine gets the port of another node, and dies without naming the cause

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The engine's unit had the port of the host's 50th node. The engine then ended with "pebble: closed".
- **Cause:** Its port was its node's plus 100, whoever had that. After a failed start it saved into a database that was closed.
- **Fix:** `Topology.EnginePort` goes on in steps of 1,000 if that port is taken, and a node cannot be added or moved to an engine's port. A failed
  start prints its own error.
- **Cost:** None. An engine whose port was free keeps it.
- **Test:** `TestNoEngineGetsThePortOfANodeOrOfAnotherEngine`.
