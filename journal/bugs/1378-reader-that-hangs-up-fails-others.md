# 1378. A client that hung up got other clients' pages of events refused

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** A third of a light client's calls got `overloaded`.
- **Cause:** A shared fetch ran under the limits of its first reader, which fail once that reader has left.
- **Fix:** It runs in the gateway's own name. Two run at once, and each reader still waits and pays in its own name.
- **Cost:** None.
- **Test:** `TestASharedFetchOutlastsTheClientThatBeganIt`.
