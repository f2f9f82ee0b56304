# 98. A chain resets its own gateway's connections, so ordinary reads fail

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With the limits that `keelhaul init` writes, about a tenth of the reads in a burst got
  `unavailable`.
- **Cause:** A port learns that a connection is a gateway's only from its first request. Until then it counts against
  the address's 100 connections, so a gateway's 256 new connections evicted each other, and the gateway took that for a
  dead chain.
- **Fix:** A node sends a call again, with a growing pause, if its connection ends before an answer begins
  (`sendPastEvictions`). That covers oracles and settlement members too. Exempting the connection earlier is not
  possible without exempting strangers at the same address.
  Not every call was safe to repeat: see bug 203.
- **Cost:** An evicted read takes some milliseconds longer. A node that accepts connections and resets them all is given
  up after 1.3 s.
- **Test:** `TestARelayedReadOutlastsTheEvictionOfItsNewConnection`, which fails without the fix. The tester's script
  now passes.
