# 1555. Ether that a successor counts as an advance exists twice

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** loss
- **Known issue:** On a chain with a surety, ether that a successor counts as an advance exists twice (G51).
- **How it showed:** A chain had paid out a penalty that only lost blocks had awarded, and the escrow still held it until
  the receipt was claimed again.
- **Cause:** The ledger goes back, and the chain does not.
- **Fix:** On the operator's own chains, `recover` takes the advance from the escrow, and it counts in the chain's supply at
  once. If the penalty is claimed again, the escrow gets it back. A removed chain's lost balances pay first,
  since the ether may have come from those. Bugs 2000 to 2005 corrected this fix.
- **Cost:** A field in the checkpoint, and `prepaid` in `keelhaul_getPayouts`.
- **Test:** `TestEtherThatLostBlocksHadAwardedExistsOnce` failed before the fix. The end of
  `TestAnotherTeamsDiskTakesNothingFromTheEscrow` is expected to fail.
- **Still open:** A chain with a surety. Its team could write a payout of its own on its disk, and take the escrow. That
  ether exists twice, and cannot leave its chain, until the account's next payments settle it.
  If lost blocks had removed that chain, its owners go without that much until then.
  The members would have to sign each due
  payout for the chain to keep, which was not tried. The same holds for an advance beyond the escrow.
- **Attempt:** [The surety prepaid](../surety-prepays.patch) its chain's advances, and got the repeats back. The ether
  then existed once, as far as the surety went, and a forged payout took nothing from the escrow. But an honest guarantor
  lost each advance that nothing repeats: 30 of 300 wei in a unit test. Four of 100 random histories failed, three with a
  loss and one with a wrong sum. Those histories also showed that a lost deposit out of such an advance stays in the
  vault, as far as it exceeds the supply.
