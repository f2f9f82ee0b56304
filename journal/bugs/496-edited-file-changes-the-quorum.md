# 496. An edit of network.toml changes the quorum, and one sequencer signs alone

- **State:** fixed
- **Found by:** an independent review
- **How it showed:** With two of three sequencers deleted from the file, the third restarted as a group of one, against
  G5. Undoing the edit left the network down.
- **Cause:** Only the file said who the members were.
- **Fix:** Each disk's manifest holds its log's members, and replicas with different lists refuse each other. See
  [files](../files.md).
- **Cost:** none
- **Test:** `TestAReplicaRefusesAListOfMembersThatIsNotItsDisks`
