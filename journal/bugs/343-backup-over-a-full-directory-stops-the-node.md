# 343. A backup that is copied over the data directory stops the node

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** A settlement member's backup was copied over its directory, which had not been emptied. The member
  stopped at its start, with `remove ….log.spare: no such file or directory`.
- **Cause:** The backup brought back a segment of the log whose file had since been recycled. Pruning recycled it again,
  under the same name, which was then listed twice and removed twice. Every node with a log has this code.
- **Fix:** When a log is opened, it removes each recycled file whose name belongs to one of its segments.
- **Cost:** none
- **Test:** `TestASegmentThatComesBackBesideItsRecycledFileIsFreed`, which fails without the fix.
