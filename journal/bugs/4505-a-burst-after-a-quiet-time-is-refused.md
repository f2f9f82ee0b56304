# 4505. Far apart, a burst after a quiet time is refused below the capacity

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** With a round trip of 100 ms between the nodes, a sudden heavy load after a quiet time gets `overloaded` for 2 s, although the network can serve it (G16).
- **Found by:** an independent check of [the grants](../grants.md)
- **How it showed:** A step from 20 to 5,000 requests a second, of 8 KB each, got about 2,000 refusals. A ramp got none, nor did round trips of up to 60 ms.
  With 800 a second of 60 KB, 965 were refused, where release 6 refused 5,013.
- **Cause:** By reading: a quiet gateway's grant is the least one, and grows only with what was answered. Its queue gets too old before the grant has caught up.
- **Fix:** None yet. A grant could grow faster while its gateway is held and the leader has no queue.
- **No test:** The gateway's model has not been given this case yet.
