# 4742. A backup gives up on damage that the members have not noticed

- **State:** fixed
- **Found by:** an independent check, which saw it once; then repeated on real processes
- **How it showed:** With 30 flipped bits in the record of each running member, `backup` ended with "unexpected EOF" from all three. The same command worked later.
- **Cause:** A member finds a damaged block as it sends it, ends the stream, and repairs the block within a second. So each attempt got past only the next damage, and there were three.
- **Fix:** An attempt that gets further in the record, as it was when the backup began, does not count.
- **Cost:** None.
- **Test:** `TestABackupGoesOnWhileTheMembersRepairWhatItRunsInto` fails without the fix.
