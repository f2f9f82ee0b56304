# 1968. A successor from a backup reopened a chain that release 4's tool had paused

- **State:** partly fixed
- **Found by:** an independent check
- **How it showed:** By reading. The changelog also did not say that the upgrade ends open filters.
- **Cause:** A backup has no pauses, and that tool writes no notes.
- **Fix:** `finish-upgrade` notes the pauses that the leader shows. A network that loses all its logs before that has no
  trace of the pause. The changelog names the filters.
- **Test:** `TestTheNotesLearnOfAnOldPauseAndOfAKeyThatIsGivenUp`, which was written after the fix.
