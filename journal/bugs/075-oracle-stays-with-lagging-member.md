# 75. An oracle that follows a lagging member stays behind and ready for good

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The oracle stayed 15 blocks behind and ready, and gateways called honored promises `unknown`.
- **Cause:** It took every new block as proof that it was current, and never asked a second member.
- **Fix:** Readiness and answers need the proof of bug 74. The oracle leaves a member that has less than the record's
  known end.
- **Cost:** An oracle calls a member twice a second, and more often while questions wait.
- **Test:** `TestAnOracleLeavesAMemberThatSendsNewBlocksButLags`, which fails without the fix. The tester's script now
  passes.
