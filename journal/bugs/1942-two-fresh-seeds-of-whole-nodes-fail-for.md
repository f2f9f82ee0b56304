# 1942. A repeat waited for another request's chain, and a judge lacked a chain that leaves mute

- **State:** fixed
- **Found by:** fresh seeds of the simulation of whole nodes
- **How it showed:** In seed 207340585086 of 2ee673b6, a user waited 3.06 s for one call, while the disks of the leader
  and of a chain that the call did not name failed (G26). In seed 9034937229909 of 722555df, a chain was mute for 12 s
  while it was removed, and a promised block was then in no record.
- **Cause:** In the first, the gateway sent the request again to the new leader, which had to sign its batch again. Such
  repeats left only with the last part of their frame's answer, so they waited for the chains of all its receipts. The
  first guess, a wait for the oracle, was wrong. In the second, the judge was wrong. A mute chain's promises are paid at
  their deadlines, and it may then leave (G46), so its last blocks are never final.
- **Fix:** Repeats are signed after the first part, and then join the rest of the answer, where each receipt waits only
  for its own chains. The judge takes the blocks after a removed chain's last final one to be empty. It then judges the
  whole story, so each promise for them must be paid, and a fault must explain its break.
- **Cost:** An old repeat whose own chain is down and lacks its leg now waits as long as any other receipt, 4.5 s, before
  it gets `outcome_unknown`.
- **Test:** `TestAnOldRepeatWaitsOnlyForItsOwnChains` and `TestAChainThatLeavesWhileItIsMuteHasItsLastPromisesPaid`. Both
  failed before their fixes.
