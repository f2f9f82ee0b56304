# 2104. With HTTPS, a successor that gives a chain a node never starts

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After `init --https` and `recover apply` with a configuration that lacked an added chain, that
  chain's node could not start, and the members waited for it.
- **Cause:** The node took the setting `https` from the first chain, and got no certificate for it.
- **Fix:** `recover apply` issues that certificate, and adds it to `gateways.crt`.
- **Cost:** none
- **Test:** `TestTheNodesThatASuccessorGivesItsChainsCanServeHTTPS`, which failed before.
