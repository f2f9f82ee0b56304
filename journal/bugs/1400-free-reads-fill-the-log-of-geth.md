# 1400. A free `eth_call` of 28 bytes wrote 4 MB to geth's log

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** One connection added 5 to 7 MB a second.
- **Cause:** geth logs each failed call as a warning, with the whole reason of a revert.
- **Fix:** geth logs only errors. The chain's own log says when geth cannot execute a block.
- **Cost:** geth's log no longer shows its blocks or warnings.
- **Test:** `TestACallThatRevertsWritesNothingToTheLog`.
