# 1920. Redirects, handshakes and malformed requests cost nothing

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `POST /chain//`, a WebSocket handshake, and the requests that net/http answers itself were charged
  to nobody. The new walk of all routes also found `POST /chain/NAME` at nodes other than gateways.
- **Cause:** The guard guessed from the path whether the JSON-RPC server would charge, and nothing checked that it had.
- **Fix:** A request that ends uncharged costs a unit, whoever answered it. Handshakes have a rate of their own, and
  those paths are refused beyond the rate. A response whose handler sets no deadline must be read in ten minutes.
- **Cost:** An address can open 500 WebSockets a second.
- **Test:** `TestEveryWayInIsCharged` and `TestEveryRequestThatIsNoJSONRPCIsCharged`, which fail without the fix.
  `TestEveryEntranceIsChargedBoundedAndCanceled` tries every method and route at every role, and
  `TestEveryMethodAndRouteOfTheSourceIsListed` keeps its list whole. The walk shows that no work stays behind a client
  that has left, but not how soon it ends, and calls the methods that write with invalid parameters.
