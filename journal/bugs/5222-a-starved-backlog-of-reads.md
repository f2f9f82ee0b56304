# 5222. A gateway or chain that is short of cores keeps a backlog of reads

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** On a machine with ten times more work than cores, thousands of polls can still wait 45 s after a chain's restart, and other reads then fail or are slow (G28).
- **Found by:** [the final check](../runs/final-check-of-release-7.md#the-scripts-of-old-bugs)
- **How it showed:** Once, at a load average of about 330. On quieter cores the same script held twice on this release, and twice on release 6.
- **Cause:** Not confirmed. The polls probably came faster than the starved nodes could serve them.
- **Fix:** None was tried.
- **No test:** It needs a starved machine.
