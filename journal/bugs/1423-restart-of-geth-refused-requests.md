# 1423. The rolling restart refused an EVM chain's requests

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Each restart of geth gave `chain_lagging` to between 19 and 149 requests.
- **Cause:** Gateways held requests only for a restart of the chain's node.
- **Fix:** When a geth that has worked closes its port, its node tells the leader what it would at its own stop, for up to 6
  s.
- **Cost:** If geth has died for good, the refusals of the first 6 s take up to 3.5 s, and the chain gets promises for 150
  ms longer.
- **Test:** `TestRequestsAreHeldWhileGethRestartsAndRefusedIfItHangsOrStaysDown`
