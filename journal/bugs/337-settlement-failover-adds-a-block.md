# 337. A failover of settlement can add a block

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** When settlement's leader died just as it ended a block, the next block followed at once, instead of
  a second later. Deadlines count blocks, so each such failover took up to a second from them.
- **Cause:** A member moved the time of the next block only for a block that it applied as a follower, or ended itself.
  A new leader that committed its predecessor's last entry did neither.
- **Fix:** Any block that another member has ended starts a new second.
- **Cost:** none
- **Test:** `TestABlockThatANewLeaderInheritsIsNotFollowedAtOnce`, which fails without the fix. The tester's script now
  passes.
