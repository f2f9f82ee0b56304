# 440. While an oracle's disk stalls, the receipts of a new key are called invalid

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The disk of one oracle stalled, and 2 s later a sequencer got a new key and took the lead. Until
  10 s after the stall began, 9 of 9 payments ended in `outcome_unknown` although they were made, and `keelhaul verify`
  called a binding receipt invalid.
- **Cause:** A gateway took the first list of signers whose block was under 10 s old. That limit suits keys that leave
  the list. A key that joins it may sign at once.
- **Fix:** `keelhaul_network` leaves out a key that the caller names, or that the leader's heartbeat names, only if a
  settlement member has proven the list current. Otherwise it says `unavailable`. An earlier fix compared the list with
  the last block that the leader had credited, and set `signersLag`. That block came up to two thirds of a second late,
  and never at a gateway that was cut off.
- **Cost:** Three calls to a member, only for a key that the oracle does not list.
- **Test:** `TestAKeyIsLeftOutOnlyByAProvenList`. A client of 818bb0a names no key, so it is protected only at a gateway
  that hears the leader.
