# 2160. A clock that is set back made an old proof count as new

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A standby heard settlement 2 s late, and its clock was set back by 2 s. It then gave an older block
  and balance than its twin had shown (G28, G29). A leader in the same case told the operator to recover an intact
  network.
- **Cause:** A proof was dated by the wall clock alone.
- **Fix:** Each node remembers when it asked, and takes the greater age by the wall clock and the monotonic one. A proof
  that another process asked for counts for nothing.
- **Cost:** Up to 200 KB in each node.
- **Test:** `TestAProofIsNoNewerThanItsQuestionWhateverTheClockDoes`, which failed before the fix.
