# 2100. A moved member's old process reports for its successor in an election

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** In a test, the vote of a successor with an empty disk counted with the old process's report of an
  intact one, and the operator's waiver was forgotten. An election could thus have passed over lost blocks. On real
  processes, two elections beside an old process ended within 2 s, and lost nothing; no disk was emptied there.
- **Cause:** The log ignored the old process's envelopes (bug 1507), but the member took each for a restart of its peer.
- **Fix:** The member follows only the envelopes that its log admits.
- **Cost:** none
- **Test:** `TestAMovedMembersOldProcessHasNoPartInAnElection`, which failed before.
