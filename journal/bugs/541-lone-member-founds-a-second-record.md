# 541. A member on a new machine, whose file lists no other member, founds a second record

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With an empty disk, no anchor and a shortened `network.toml`, a member elected itself beside the
  running group. It served other blocks, and both chains stopped.
- **Cause:** All members that it knew of were empty, so the network seemed new. Only members compared their lists.
- **Fix:** Every link to a member compares the list of members. A member takes a network for new only once another node
  has spoken to it.
- **Cost:** A network with a single member makes no block until a chain or a sequencer has first reached it.
- **Test:** `TestANewMemberThatListsOnlyItselfFoundsARecordOnlyIfAnotherNodeAgrees`.
