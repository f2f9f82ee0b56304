# 1588. Chains that lie can keep restarted sequencers down

- **State:** partly fixed
- **Found by:** an independent reading of the guarantees' limits, at `16cebb7f`
- **Kind:** slow or stopped
- **Known issue:** A lying chain can keep restarted sequencers down until `admin waive`. So can a dead one, if a gateway
  is down or restarts with them (G26).
- **How it showed:** Two lying chains always kept them down, and one did if an anchor was lost.
- **Cause:** Those reports were believed without a voucher.
- **Fix:** If the gateways prove that no signed promise is lost, only vouchers count, whatever the anchors hold. Without
  that proof, a bare report may be all that is left of a signed promise, since a crash can take a voucher. It then holds
  up the election until `admin waive`, which loses nothing. Syncing the vouchers would not make it safe to ignore such a
  report: an honest voucher cannot be checked once its sequencer's key is replaced, and a liar could as well keep
  silent. To skip all that the chain could hold would be safe, and is not built; see [silent
  witnesses](../silent-witnesses.md). In a [trial](../waits-tried.md) that ignored bare reports, a number was signed
  twice.
- **Cost:** After a power cut of the whole network, one lying chain needs a waiver. It used to be ignored.
- **Test:** `TestBadChainsKeepRestartedSequencersDownOnlyWithoutTheGatewaysOrAWaiver`, and
  `TestALyingChainKeepsNoSequencerDownAfterAPowerCut`, which is expected to fail.
