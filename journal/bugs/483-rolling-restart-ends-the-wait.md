# 483. A rolling restart of the members ends their wait for a lost block

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 473
- **How it showed:** Settlement waited with `making no blocks`, and the members were restarted one at a time. The
  followers became ready, and answered `unknown` for honored promises. One of them then led, and replaced 16 of 26 final
  blocks.
- **Cause:** The block to wait for was only in memory, and was sent only once, in the unanimous election.
- **Fix:** A leader that still waits sends it again before each answer to `WantVoterHead`. No restarted member is
  trusted without such an answer.
- **Cost:** none. Members of an earlier version do not wait.
- **Test:** `TestARestartedMemberWaitsForTheBlocksThatTheLeaderWaitsFor`, which fails without the fix. The tester's
  script passes.
