# 2152. A successor pauses a chain that release 4's tool has resumed

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** This release's `backup` noted a pause, and release 4's tool ended it. The successor paused the chain.
  `status` shows that, and `admin resume` ends it.
- **Cause:** That tool writes no notes. A note prevails over logs that are lost, or that end within 60 s of it.
- **Fix:** No sequencer of release 6 talks to that tool. `finish-upgrade` notes the end of each pause that the leader no longer
  shows, also of a chain that refuses for another cause. `admin resume` is refused while the notes cannot be written. See
  [the decision](../pauses-have-one-writer.md).
- **Test:** `TestTheNotesLearnOfAnOldPauseAndOfAKeyThatIsGivenUp`, `TestTheNotesHaveEveryPauseThatMayBeInForceAndNoOther` and
  `TestOnlyALeaderThatWasAskedLaterOverrulesTheNoteOfAPause`.
