# 1576. A long split of a chain with a standby breaks promises

- **State:** limit
- **Found by:** a review of the guarantees
- **How it showed:** G28's limits allowed it if one node reaches only the sequencers, and the other only settlement.
- **Cause:** No node passes legs or blocks from one side to the other.
- **Fix:** The node that reaches settlement waits for its missing legs until just before the deadline, and fetches them
  [through the members or its twin](../relayed-legs.md) meanwhile.
- **Cost:** Blocks are about a second late during the split.
- **Test:** `TestWithoutSequencersTheTwinWithMoreLegsSealsFirst`, `TestLegsReachAChainThatIsCutFromTheSequencers` and
  `TestAMemberOrATwinRelaysLegsOnlyToTheirChainAndAtABoundedRate`.
- **Limit:** If neither a member nor the twin reaches both that node and a sequencer, no message can take the legs there. Settlement
  goes on, so the deadlines pass. The promises are paid (G28).
