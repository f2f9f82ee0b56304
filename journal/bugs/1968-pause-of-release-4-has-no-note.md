# 1968. A successor from a backup reopened a chain that release 4's tool had paused

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** By reading. The changelog also did not say that the upgrade ends open filters.
- **Cause:** A backup has no pauses, and that tool writes no notes.
- **Fix:** `finish-upgrade` and `backup` note the pauses that the leader shows, and `finish-upgrade` fails if it cannot. No
  sequencer of release 6 talks to that tool, so it can order no later pause. See [the decision](../pauses-have-one-writer.md).
- **Test:** `TestTheNotesLearnOfAnOldPauseAndOfAKeyThatIsGivenUp`, with release 4's own program.
- **Cost:** A backup ends with a poll of the nodes, and waits seconds for a silent one.
