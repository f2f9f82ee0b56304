# 1555. Ether that a successor counts as an advance exists twice

- **State:** open
- **Found by:** an independent check, by reading
- **How it showed:** A chain has paid out a penalty that only lost blocks had awarded, and the escrow still holds it until
  the receipt is claimed again.
- **Cause:** The ledger goes back, and the chain does not.
- **Fix:** None. To charge the escrow at once was rejected without a trial: only the chain's own disk vouches for such a
  payout, so whoever runs that chain could invent one and take the escrow. It may be safe for the operator's own chains.
- **Cost:** None.
- **Test:** `TestEtherThatLostBlocksHadAwardedExistsOnce` is expected to fail.
- **Still open:** The plan names the amount, and needs `--misplace-ether`. That ether cannot leave its chain until the
  advance is settled.
