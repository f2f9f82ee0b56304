# 4301. A rollup's block that is damaged in every copy is gone, although its bytes survive

- **State:** open
- **Kind:** loss
- **Known issue:** If a rollup's final block is damaged at the chain and at every member before any is repaired, its transactions are gone, even if the damage hit other bytes in each copy (G23).
- **Found by:** reading the proof of [bug 1599](1599-what-no-disk-has-is-gone.md), which covers only the loss of the same bytes
- **How it showed:** In a test, with one flipped bit in each of three copies.
- **Cause:** A repair takes only whole blocks.
- **Fix:** None was tried. `store.Log.Mend` does this for the record, whose block N is log record N on every disk. A rollup's block is several log records, whose numbers differ between the
  disks, so the remains must first be matched by their neighbors.
- **Test:** `TestABlockThatIsDamagedAtOtherBytesInEveryCopyIsMended` is expected to fail.
