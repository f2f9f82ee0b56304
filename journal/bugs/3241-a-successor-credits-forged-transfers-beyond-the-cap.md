# 3241. A successor credits a chain's forged transfer beyond the cap on withdrawals

- **State:** open
- **Found by:** an independent check, by reading
- **Kind:** attack
- **Known issue:** In a recovery, a hostile chain's transfer to the vault that is not yet final counts as its sender's deposit, up to the chain's whole supply.
  The cap on withdrawals does not bound it. The recovery's plan lists it (G51).
- **No test:** It has not been reproduced yet.
- **How it showed:** `internal/recovery/cashbook.go` takes each surviving transfer that is no withdrawal for a deposit, and the successor credits it unannounced.
- **Cause:** The lost blocks may have held its announcement.
- **Fix:** None. On a chain with a surety, such transfers could be stray.
- **Cost:** none
- **Test:** None.
