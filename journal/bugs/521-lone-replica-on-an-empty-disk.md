# 521. A replica on an empty disk that lists only itself leads alone

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** All sequencers had empty disks, and one had a `network.toml` without the other two. After an override,
  two sequencers led in the same epoch, and one signed receipts with no replica, against G5.
- **Cause:** An empty disk pins no members, and only replicas of one log compared their lists. A replica that lists only
  itself never meets another.
- **Fix:** Every connection to or from a replica compares that replica's list of members. The lone sequencer therefore gets
  neither an era nor a status from settlement, and no request from a gateway.
- **Cost:** A gateway, chain or operator whose list differs is refused too, and the log says why.
- **Test:** `TestAReplicaWithAnotherListOfMembersIsRefused`. The tester's script passes.
