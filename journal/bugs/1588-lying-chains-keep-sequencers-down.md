# 1588. Chains that lie can keep restarted sequencers down

- **State:** partly fixed
- **Found by:** an independent reading of the guarantees' limits, at `16cebb7f`
- **How it showed:** Two lying chains always kept them down, and one did if an anchor was lost.
- **Cause:** Those reports were believed without a voucher.
- **Fix:** If the gateways prove that no signed promise is lost, only vouchers count, whatever the anchors hold. Without that
  proof, a bare report may be all that is left of a signed promise, since a crash can take a voucher. It then holds up the
  election until `admin waive`, which loses nothing. Vouchers that are synced with their legs would end that too.
- **Cost:** After a power cut of the whole network, one lying chain needs a waiver. It used to be ignored.
- **Test:** `TestBadChainsKeepRestartedSequencersDownOnlyWithoutTheGatewaysOrAWaiver`, and
  `TestALyingChainKeepsNoSequencerDownAfterAPowerCut`, which is expected to fail.
