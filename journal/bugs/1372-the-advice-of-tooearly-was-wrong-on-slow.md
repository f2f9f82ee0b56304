# 1372. The advice of too_early was wrong on slow chains

- **State:** partly fixed
- **Found by:** an independent check
- **Kind:** slow or stopped
- **In short:** On a slow chain, a request for the next block can get `too_early`.
- **Known issue:** No request waits over 8.5 s. So on a slow chain, one for the next block can get `too_early`.
- **Expected to fail:** `TestARequestWaitsForTheNextBlockOfASlowChain`.
- **Why it is no limit:** The bound in time is a choice, and nothing proves that no fix exists.
- **How it showed:** With slots of 12 s, even the next block got "send the request when at most 4 blocks must close
  before it".
- **Cause:** A wait is bounded in time, and the text and the manual counted blocks.
- **Fix:** The bound in time stays, since clients have one timeout for all chains. The refusal and the manual say when
  to send.
- **Cost:** A slow chain has fewer than four blocks to wait for.
- **Test:** `go generate` keeps the text the same in the manual and the clients; no behavior changed.
