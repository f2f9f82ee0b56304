# 1968. A successor from a backup reopened a chain that release 4's tool had paused

- **State:** partly fixed
- **Found by:** an independent check
- **Kind:** wrong answer
- **Known issue:** A successor from a backup reopens a chain that release 4's tool has paused, unless a later release's
  `backup` or `finish-upgrade` has run since.
- **How it showed:** By reading. The changelog also did not say that the upgrade ends open filters.
- **Cause:** A backup has no pauses, and that tool writes no notes.
- **Fix:** `finish-upgrade` and `backup` note the pauses that the leader shows, and the end of a noted one.
- **Test:** `TestTheNotesLearnOfAnOldPauseAndOfAKeyThatIsGivenUp`. Its check of `backup` failed before that fix, and its
  check before either command is expected to fail.
- **Cost:** A backup ends with a poll of the nodes, and waits seconds for a silent one. If release 4's tool then ends a
  noted pause, a successor brings it back; see bug 2152.
- **Still open:** A pause after the last of those commands. It is only in the sequencers' logs, so once all are lost the
  disks equal those of a chain that was never paused.
