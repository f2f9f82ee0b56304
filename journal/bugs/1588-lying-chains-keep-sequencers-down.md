# 1588. Chains that lie can keep restarted sequencers down

- **State:** fixed
- **Found by:** an independent reading of the guarantees' limits, at `16cebb7f`
- **How it showed:** Two lying chains always kept them down, and one did if an anchor was lost.
- **Cause:** Those reports were believed without a voucher.
- **Fix:** A claim without a voucher counts as silence, and an intact majority needs only most chains.
  See [intact-majority.md](../intact-majority.md).
- **Before that:** If the gateways prove that no signed promise is lost, only vouchers count, whatever the anchors hold. Without
  that proof, a bare report may be all that is left of a signed promise, since a crash can take a voucher. It then holds
  up the election until `admin waive`, which loses nothing. Syncing the vouchers would not make it safe to ignore such a
  report: an honest voucher cannot be checked once its sequencer's key is replaced, and a liar could as well keep
  silent. To skip all that the chain could hold would be safe, and is not built; see [silent
  witnesses](../silent-witnesses.md). In a [trial](../waits-tried.md) that ignored bare reports, a number was signed
  twice.
- **Cost:** G35 narrows: a rollback of disks with their anchors goes unnoticed while all who know better are silent.
- **Test:** `TestBadChainsKeepRestartedSequencersDownOnlyIfTheyAreMostOrNoAnchorVouches`.
