# 1251. A successor makes ether without asking

- **State:** fixed
- **Found by:** an independent check, on real processes
- **How it showed:** A chain was removed after the last backup, and 60 ether of its balances were paid out. A recovery with
  the `network.toml` from before brought the chain back, and kept the payout. 300 ether had become 360.
- **Cause:** The plan listed an advance among its terms, and not among its losses.
- **Fix:** An advance that no inherited balance covers needs `--misplace-ether`. The plan says what would avoid it.
- **Test:** `TestAnAdvanceThatNoBalanceCoversStopsTheRecovery`.
