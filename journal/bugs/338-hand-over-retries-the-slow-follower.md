# 338. A leader that has lost a gateway hands over to the same slow follower for ever

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** One follower was 450 ms behind, and the leader lost its link to one gateway. All of 20 hand-overs
  went to that follower and failed, and the gateway's clients got no receipt, while a healthy follower stood by.
- **Cause:** The leader always chose the first follower that was ready. Raft drops a hand-over whose successor has not
  written the whole log in time. The hand-overs for a starved host and for an inactive key chose in the same way.
- **Fix:** All three share one function, and each attempt starts with the next follower.
- **Cost:** none. A failed attempt still delays the next by a second.
- **Test:** `TestAHandOverThatFailsIsNextOfferedToAnotherFollower`, which fails without the fix. The tester's script now
  passes.
