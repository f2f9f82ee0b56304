# 22. On slow disks almost nothing is served

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** With every write of the sequencers taking 1.6 s, there was no new receipt for 19.4 s of 20.
- **Cause:** A commit then takes 1.6 to 3.2 s, which is more than the largest commit margin. Entries are placed anew, by
  further slow commits, until their requests have expired.
- **Fix:** A leader now proposes nothing more once a commit has taken 2 s, so fewer expired frames reach the log. We
  also tried a commit margin of up to 3.3 s. That shortened the longest gap from 9.7 to 5.4 s, but as many requests
  failed, so we did not keep it.
- **Cost:** none
- **Test:** `TestDisksThatTakeSecondsServeNothingInTime` is expected to fail. The tester's script still fails, with
  5,614 `outcome_unknown`.
- **Known issue:** If every write of the sequencers' disks takes over about 1.5 s, many requests get no receipt within 5
  s.
