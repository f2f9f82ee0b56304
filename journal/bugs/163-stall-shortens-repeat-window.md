# 163. After a long disk stall and the leader's death, a request gets a second promise before 60 s are over

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** All disks stalled for 14 s, and the leader was killed. About 57 s after the first receipt, a repeat
  got another promise.
- **Cause:** The successor decided the inherited entries unchanged. Those that were proposed during the stall advanced
  the book's clock, and so aged the promise before it was first signed.
- **Fix:** Such entries are now placed anew, which moves their time in front of the promise. For the case that all
  sequencers die, a leader proposes nothing more once a commit has taken 2 s, which is well within the 10 s that the
  book allows beyond G6.
- **Cost:** none
- **Test:** `TestTheEntriesOfAStallSpanLittleOfTheBooksClock`, which fails without the fix. The tester's script now
  passes.
