# 1579. G35 excused sequencers that passed over a late chain

- **State:** fixed
- **Found by:** an independent reading of the guarantees' limits, at `16cebb7f`
- **How it showed:** The limit made safety rest on a timeout of 1 s, and on a voucher that a crash could take.
- **Cause:** An anchor that had gone back looked like any other.
- **Fix:** That of [bug 36](036-one-chain-stops-all.md). The limit is gone.
- **Cost:** As there.
- **Test:** `TestRolledBackSequencersPassOverNoSilentChain`.
