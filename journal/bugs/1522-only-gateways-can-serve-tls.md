# 1522. Only gateways can serve TLS

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** Signers, claims, verdicts and the record reached commands and outsiders over plain HTTP. Bug 1572
  is the same. False records and old lists of signers are other bugs.
- **Cause:** The other roles' ports took TLS only from nodes.
- **Fix:** `https = true` works for every role, and `init --https` sets it for all. The port tells a node from a client
  by its greeting. Commands trust the generated certificates, and an added node has the setting of its role. Those ports
  still answer plain HTTP, so that existing clients keep working.
- **Cost:** Release 4 refuses a `network.toml` with that setting on another node than a gateway.
- **Test:** `TestAProductionNetworkIsClosedToStrangers` asks every node over HTTPS.
