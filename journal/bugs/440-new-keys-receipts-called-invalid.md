# 440. While an oracle's disk stalls, the receipts of a new key are called invalid

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** The disk of one oracle stalled, and 2 s later a sequencer got a new key and took the lead. Until
  10 s after the stall began, 9 of 9 payments ended in `outcome_unknown` although they were made, and `keelhaul verify`
  called a binding receipt invalid.
- **Cause:** A gateway took the first list of signers whose block was under 10 s old. That limit suits keys that leave
  the list. A key that joins it may sign at once.
- **Fix:** The leader's heartbeat names a settlement block that the leader has. If the oracle's list is older than that
  block, the gateway asks a settlement member too, and serves the newer list.
- **What remains:** If no member answers in time, the gateway still serves the older list, or its last one: refusing
  would keep out every client whenever the leader is one block ahead, although keys seldom change. And the heartbeat
  names a block only once its payments are credited, which takes up to two thirds of a second at full load. An oracle
  that is asked directly gives its own list, as old as its latest block.
- **Cost:** While a gateway's oracle is behind the leader, `keelhaul_network` makes three more calls, to a member, and
  takes 750 ms longer if none answers.
- **Test:** `TestTheLeadersNewKeyIsListedAlthoughAnOracleIsBehind`, which fails without the fix. The tester's script now
  passes. `TestAListWithoutTheLeadersKeyIsNotServedWhileNoMemberAnswers` is expected to fail.
