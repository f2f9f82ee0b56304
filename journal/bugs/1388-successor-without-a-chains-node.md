# 1388. `recover apply` wrote a successor that no node could load

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After an interrupted `add-chain`, every node and command exited.
- **Cause:** The chain became a founding one without a node, and only the genesis was validated.
- **Fix:** Such a chain gets a node and a certificate. Each plan validates its topology as a node does.
- **Cost:** None.
- **Test:** `TestASuccessorGivesANodeToAChainThatHasNone`
