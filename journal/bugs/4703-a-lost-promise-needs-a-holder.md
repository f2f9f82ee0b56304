# 4703. A promise that is lost with its gateway is paid only on its holder's claim

- **State:** partly fixed
- **Kind:** loss
- **Known issue:** A lost promise is paid only if its holder claims it, if its gateway has lost the receipt too: with its disk, in a power cut within about 100 ms of the answer, or beyond `retain_mib` of later receipts. So it is if no disk in a recovery has the transactions of its block, and its balances stay. A plain wallet holds none (G33).
- **Found by:** an independent review
- **How it showed:** By reading. It is the rest of [bug 4702](4702-a-wallet-cannot-claim-what-an-override-lost.md). Nobody claimed a receipt whose gateway was killed with the
  sequencers, one beyond its last 262,144, or one whose statement a recovery from a backup lost.
- **Cause:** A gateway held only unrecorded receipts, in memory, and saved them after 5 s of trouble.
- **Fix:** A gateway [writes each receipt to its disk](../receipts-on-disk.md) before the answer, syncs every 100 ms, and keeps `retain_mib` of them. After an override it claims from those
  files. `recover` gives a successor's gateway each receipt that the surviving record lacks, or whose block it does not keep.
- **What remains:** A sync before the answer was built and measured. It doubles the median request, so it is not used. While the gateway's disk fails or stalls, a kill loses
  the receipts that wait for it. No claim can come from a disk that is gone, or from beyond a disk's bound.
- **Cost:** About 0.06 ms for each answer, and at most 2. A gateway writes about 200 bytes for each receipt, and needs `retain_mib` of disk, or twice that while claims are open.
  A successor pays the penalty of each such promise, as on its holder's claim, and remembers each that it has paid. That can be millions, at 256 for each gateway and settlement block.
- **Test:** `TestAReceiptIsClaimedAlthoughItsGatewayDiedWithTheSequencers`, `TestMoreReceiptsAreClaimedThanMemoryHolds`, `TestAWalletIsPaidForAPromiseThatAnOverrideHasLost` and
  `TestAWalletIsPaidForAFinalPaymentThatARecoveryFromABackupUndoes`. The last two run real processes, and fail without the fix.
  `TestAReceiptIsClaimedAlthoughItsGatewayLostPowerRightAfterTheAnswer` is expected to fail.
