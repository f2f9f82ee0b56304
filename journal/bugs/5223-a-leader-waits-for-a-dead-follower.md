# 5223. A leader waits too long for a follower that died as the other restarted

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** If one of three members dies and another restarts within about a second, settlement can take over 4 s to go on, not 3 (G22). Receipts are served meanwhile.
- **Found by:** fresh seed 230750381771472 of the simulation of whole nodes, the only one of 2,000 that failed on 90a8f7b8
- **How it showed:** One member lost power, and the leader handed over and restarted. The next election ended 4.3 s later. Nothing was lost.
- **Cause:** The restarted member counts only after an election, and a leader answers no pre-vote. In a trace, the leader still counted the dead member as heard after 3.6 s of silence, so
  `needsIntactVoters` was false. It ends its term only after `LostAfter`, which is four election timeouts, or 4 s in settlement.
- **Fix:** None was tried, since the final check had run by then. `needsIntactVoters` could count only peers that were heard within one timeout, as `canDoWithout` does, and would have to apply while the leader is cut off too.
- **Test:** `TestALeaderSoonDoesWithoutAFollowerThatDiesAsTheOtherRestarts` is expected to fail. Its model takes 8.6 timeouts.
