# 1403. With any `Upgrade` header, a chain's downloads were free of the rate limit

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** One address was served 46,186 downloads in 6 s, where its rate allows 183.
- **Cause:** The guard left the charge of every POST or upgrade under `/chain/` to the JSON-RPC server, which downloads
  never reach.
- **Fix:** It does so only for a POST or a WebSocket at a path that serves JSON-RPC. A request for an unknown chain is
  charged too.
- **Cost:** None.
- **Test:** `TestEveryRequestThatIsNoJSONRPCIsCharged`.
