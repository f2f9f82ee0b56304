# 1828. A sudden rise in latency to settlement stops a chain's finality

- **State:** open
- **Found by:** an independent check
- **How it showed:** The links between a chain and the members got 700 to 1,000 ms of delay each way at once. No block became
  final while that lasted, so promises broke and were paid. A gradual rise does no harm, and release 4 honors these promises.
- **Cause:** `outageWatch` takes the gap in the messages for an outage, and ends the working feed. By reading, a new
  connection then cannot finish its handshake within 2 s.
- **Fix:** None yet. A keeper should give up its old feed only once a new one has connected.
- **Cost:** None.
- **Test:** `TestAFeedOutlastsASuddenRiseInLatency`, which is expected to fail.
