# 490. A silent chain holds up a bundle for another chain, behind a repeated bundle

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 480
- **How it showed:** With Ferrow paused, a batch had a resend, the repeat of a Ferrow bundle, and a Quay bundle. The
  repeat got `unavailable`, and the Quay bundle waited 3 s and missed its last block.
- **Cause:** The repeat waited for the resend, by the fix of bug 466, and its sender's later calls waited behind it.
- **Fix:** The fix of bug 466 is undone.
- **Cost:** Bug 466 was open again, until that change.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestACreditThatDoesNotComeEndsTheWait`.
