# 1962. A deposit that a successor had kept confirmed a new, equal one

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The repeat of a deposit with the same nonce and another tag was found among the kept deposits.
- **Cause:** The notes had only the nonce, which a successor gives out again.
- **Fix:** They also have the tags. If several commands have signed one transfer, it counts for the one that was
  confirmed, or else for the first that was not refused.
- **Test:** `TestAKeptDepositConfirmsOnlyOneCommand`, which failed before the fix.
