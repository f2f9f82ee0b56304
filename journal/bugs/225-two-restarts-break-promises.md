# 225. Promises are born broken when a majority of the sequencers restarts

- **State:** open
- **Found by:** an independent tester
- **How it showed:** One follower was dead, and the leader was killed 0.2 s into a stall of its disk. Both restarted
  after a seal, and the third sequencer ran throughout. 8 to 272 requests then got promises for sealed blocks. With the
  follower paused instead, up to 8 did.
- **Cause:** That of bug 19. A restarted replica has forgotten its permits, and answers as if it had permitted all that
  was in flight. A successor needs the answers of a majority, so permits are lost as soon as a majority restarts. A
  paused follower keeps its permits, but then nobody can deliver the last permitted entries before the seal.
- **Fix:** None. We tried letting a restarted replica answer with only the permits that it remembers. That passes this
  bug's test, but `TestStalls` then gives one sequence number to two promises, which is worse. We then tried permits
  only for entries on the replica's own disk, so that a restarted replica can answer with the end of its log. That
  passes this bug's test too, but in 16 of 1,000 seeds of `TestSeeds` the books differed, and several gave one sequence
  number to two promises. The survivor cannot tell whether the other two decided an entry without it, and neither their
  disks nor the chains can tell it safely; [permits.md](../permits.md) has the argument. Blocks now close early while a
  follower is paused (bug 15), which covers a pause that ends within about 3 s of the leader's death.
- **Cost:** none
- **Test:** `TestTheDeathOfTheLeaderAndAFollowerBreaksPromisesInFlight` is expected to fail. The tester's script still
  fails: 147 promises were born broken in three episodes.
- **Known issue:** If the leader dies while so many other sequencers are down or paused that no majority is left,
  requests in flight can get promises for blocks that have sealed. They are paid.
