# 474. After the newer disks are put back, the sequencers take a new key for a retired one

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 439
- **How it showed:** A key was rotated, the members started on older disks, and the newer disks were put back, as the
  runbook says. The sequencers then promised nothing, and `status` told the operator to retire the new key, which cannot
  be undone.
- **Cause:** The first fix of bug 439 took a key for retired if a status with a lower height had it, and the sequencer's
  own had not. But the lower status was of the newer disks, and the own one of the backup's history.
- **Fix:** A key counts as retired only if it has left between two statuses with no old one between them. `status` no
  longer advises a retirement, but points to the runbook, which first has the operator decide on a history.
- **Cost:** A sequencer that has started since a retirement does not know of it. One that sees no status of a restored
  settlement until that has caught up takes a lost `add-signer` for a retirement. If the key is then added again, that
  sequencer needs a restart, as the runbook says.
- **Test:** `TestANewKeyIsNotTakenForARetiredOneWhenTheNewerDisksComeBack`, which fails without the fix. The tester's
  script passes.
- **Since then:** A sequencer remembers no retirement, and reads only the present status. So that cost is gone, as
  `TestAKeyThatIsListedAgainNeedsNoRestart` shows.
