# 4064. An added chain that has lost its disk keeps the whole network down after a recovery

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The members waited for its word, and it waited for them to list it.
- **Cause:** A member's port recognized only gateways and oracles, so it refused that chain's answer.
- **Fix:** It recognizes a chain as a witness. The chain keeps the limits of its address, since it may be another team's.
- **Cost:** None.
- **Test:** `TestAMemberKnowsAChainAsAWitnessAlthoughItLiftsNoLimit`.
