# 378. The sequencers go on selling promises after settlement has gone back to a backup

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The three members started on backups that were 15 s old, while the other nodes ran on. The
  sequencers sold 272 more promises, none of which could be honored. The record jumped over 995 sequence numbers without
  an override. No sequencer logged a word, and `keelhaul status` did not name the cause.
- **Cause:** A sequencer took every status with a lower height for a late one, and served on its old status. It accepted
  the new history once that had reached the old height, although statements and final blocks were missing from it.
- **Fix:** A sequencer keeps no status whose height, last statement or final block of any chain is below what its book
  or its last status has. After such a status it asks settlement for a proof of the record's end. If a proven status
  still lacks them, it stops promising, and says why in its log and in `keelhaul status`. The runbook says what to do.
- **Cost:** The record no longer jumps, so the promises since the backup are judged only if they are claimed, as after
  an override. That includes those sold before the restored members gave their proof, since the leader serves for up to
  15 s without a status. A network whose sequencers' backups are newer than settlement's no longer serves.
- **Test:** `TestNothingIsPromisedWhileSettlementLacksWhatWasFinal`, which fails without the fix, and
  `TestTheOldStatusesOfAReplacedSettlementLeaderStopNoPromise`.
