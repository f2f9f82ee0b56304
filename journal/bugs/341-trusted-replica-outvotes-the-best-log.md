# 341. A trusted replica that an override left out can outvote the best log

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** One sequencer had an intact disk, one an older copy, and the third was further behind but had never
  restarted. The override chose the first two, and the first then stood still. The other two elected the older copy, and
  201 of 697 receipts were `unknown` afterwards.
- **Cause:** An override forces a bare majority so that every majority needs the best log. But the vote of a trusted
  replica counted as well.
- **Fix:** Until a candidate's log has an entry from after the last override, only the replicas of that override count,
  unless the vote is unanimous.
- **Cost:** If a chosen sequencer fails before the election, the others wait for it or for another override.
- **Test:** `TestATrustedReplicaThatAnOverrideLeftOutDoesNotOutvoteTheIntactDisk`, which fails without the fix.
