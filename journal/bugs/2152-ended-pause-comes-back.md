# 2152. A successor pauses a chain that release 4's tool has resumed

- **State:** open
- **Found by:** an independent tester
- **Kind:** wrong answer
- **Known issue:** A successor can pause a chain again that release 4's tool has resumed.
- **How it showed:** This release's `backup` noted a pause, and release 4's tool ended it. The successor paused the chain.
  `status` shows that, and `admin resume` ends it.
- **Cause:** That tool writes no notes. A note prevails over logs that are lost, or that end within 60 s of it.
- **Fix:** None was built. Without logs, the disks equal those of a chain that is still paused. With logs, a fix is left
  to try. The fix of 1968 stays, since a chain that is wrongly open can cost penalties, and this costs only service.
- **Test:** A check in `TestTheNotesLearnOfAnOldPauseAndOfAKeyThatIsGivenUp` is expected to fail.
