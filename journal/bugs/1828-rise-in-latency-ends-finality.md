# 1828. A sudden rise in latency to settlement stops a chain's finality

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The links between a chain and the members got 700 to 1,000 ms of delay each way at once. No block became
  final while that lasted, so promises broke and were paid. A gradual rise does no harm, and release 4 honors these promises.
- **Cause:** `outageWatch` takes the gap in the messages for an outage, and ends the working feed. By reading, a new
  connection then cannot finish its handshake within 2 s.
- **Fix:** A keeper gives up its feed only once a trial connection has succeeded. The fix of 1241 had caused this.
- **Cost:** One more handshake after a cut.
- **Test:** `TestAFeedOutlastsASuddenRiseInLatency`
