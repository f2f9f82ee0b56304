# 135. A wallet's repeat can wait 8 s for `outcome_unknown`

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With the oracles paused and the disks stalled for 3 s, answers took up to 8 s.
- **Cause:** The call to the oracles, and each further request, began a new limit of 5 s.
- **Fix:** One deadline covers all steps of a send.
- **Cost:** None.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestASendDoesNotOutwaitItsLimitForASilentOracle` and `TestAWaitWithoutAnEndHasAnUnknownOutcome`.
