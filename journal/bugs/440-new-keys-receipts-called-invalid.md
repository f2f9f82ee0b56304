# 440. While an oracle's disk stalls, the receipts of a new key are called invalid

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** The disk of one oracle stalled, and 2 s later a sequencer got a new key and took the lead. Until
  10 s after the stall began, 9 of 9 payments ended in `outcome_unknown` although they were made, and `keelhaul verify`
  called a binding receipt invalid.
- **Cause:** A gateway took the first list of signers whose block was under 10 s old. That limit suits keys that leave
  the list. A key that joins it may sign at once.
- **Fix:** The leader's heartbeat names a settlement block that the leader has. If the oracle's list is older than that
  block, the gateway asks a settlement member too, and serves the newer list. If no member answers in time, it still
  serves the older list, because refusing would keep out every client, although keys seldom change. But it then sets
  `signersLag`, and both clients say that an unlisted key's receipt cannot be checked yet. `keelhaul verify` ends in
  `unavailable`, and a payment in `outcome_unknown`.
- **What remains:** The heartbeat names a block only once its payments are credited, which takes up to two thirds of a
  second at full load, and a gateway that is cut off from the leader gets none. Asking a member at every call would
  close that gap, and was not tried: it would put every client's read on the nodes that make the record. An oracle
  that is asked directly gives its own list, as old as its latest block.
- **Cost:** While a gateway's oracle is behind the leader, `keelhaul_network` makes three more calls, to a member, and
  takes 750 ms longer if none answers. A forged receipt is then rejected without being called invalid, and a request
  that gets one is repeated for its whole 10 s.
- **Test:** `TestTheLeadersNewKeyIsListedAlthoughAnOracleIsBehind`, `TestAListWithoutTheLeadersKeySaysThatItLags`,
  `TestAReceiptIsNotCalledInvalidByAListOfSignersThatLags` and its counterpart in the SDK, which fail without the fix.
  The tester's script now passes. `TestAKeyIsListedBeforeTheLeaderHasCreditedItsBlock` is expected to fail.
