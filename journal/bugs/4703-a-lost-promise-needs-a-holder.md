# 4703. A promise that is lost with its gateway is paid only on its holder's claim

- **State:** open
- **Kind:** loss
- **Known issue:** A promise that a successor has lost, or an override whose gateway died with the sequencers, is paid only if its holder claims it. A plain wallet holds no receipt (G33).
- **Found by:** an independent review
- **How it showed:** By reading. It is the rest of [bug 4702](4702-a-wallet-cannot-claim-what-an-override-lost.md).
- **Cause:** A gateway saves its last receipts only after 5 s without a leader, and a recovery does not read that file.
- **Fix:** None for these cases. `recover` could carry the file to the successor's gateway, which was not tried. That would not cover a power cut that takes the gateway
  too, nor the older promises that a recovery from a backup loses. For those, each receipt would have to be on the gateway's disk before its answer, and stay until the next backup.
- **Test:** `TestAReceiptIsClaimedAlthoughItsGatewayDiedWithTheSequencers` is expected to fail. None shows the successor's case.
