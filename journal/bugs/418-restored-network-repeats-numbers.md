# 418. After a restore of the whole network the lost numbers are signed again, and the override is refused

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** Every node went back to a backup and was started, as the runbook said. The sequencers served within
  2 s, and `admin override` said that there was nothing to override. 295 of 295 new receipts had the number of a lost
  one, and a stranger had the whole bond slashed.
- **Cause:** No witness knew a later promise, and the runbook gave no way to start the sequencers without serving.
- **Fix:** The runbook has a section on backups. The sequencers get empty disks, and one stays stopped until the override
  has returned, so none can serve before it. The refusal of an override points to that section. On real processes those
  steps gave no conflict. What is left cannot be fixed: a network that is restored and simply started. Its disks are
  those of a network that was stopped at the time of the backup and is started now, and only clients' receipts differ.
  After such a stop the numbers must go on without a gap (G8), and within 3 s (G22).
- **Cost:** none
- **Test:** `TestANetworkThatIsRestoredAsTheRunbookSaysGivesNoNumberAgain` checks the step that holds a sequencer back.
  `TestANetworkThatIsRestoredAndSimplyStartedGivesNoNumberAgain` leaves it out, and is expected to fail.
- **Known issue:** If all nodes go back to backups and are simply started, the sequencers sign the lost sequence numbers
  again, and the bond pays. Follow the runbook, which prevents that.
