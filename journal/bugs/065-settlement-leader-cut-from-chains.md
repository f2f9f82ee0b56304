# 65. If settlement's leader loses its links to the chains, kept promises are paid as broken

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With that one member cut off from the chains, 1,664 of 1,813 kept promises were paid, and then all
  service stopped.
- **Cause:** Only the leader took posts and answered for the status, and it went on ending blocks.
- **Fix:** Followers relay. A chain that does not hear the leader posts through one (bug 215). A chain or sequencer that
  has had no status from the leader for 500 ms asks through the followers, and the leader asks such a sequencer for
  statements the same way. Handing over the lead would not help if each member were cut from another chain.
  A link that only lags was left; see bug 256.
- **Cost:** A new message and a new field on the wire.
- **Test:** `TestALeaderThatIsCutOffFromTheOtherRolesWorksThroughAFollower` and
  `TestAChainThatSettlementsLeaderDoesNotAnswerTurnsToTheFollowers`, which fail without the fix. The tester's script now
  passes.
