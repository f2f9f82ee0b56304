# 4050. The two ways to read one verdict disagree on what was paid

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After a split across an override, `keelhaul_getVerdict` said that 0.04 ether were paid, and the promise's event said 0.
  An event also left out a debt that had been repaid since.
- **Cause:** The event had only its own block's payment.
- **Fix:** Both say the penalty less what is still owed.
- **Cost:** An event that is read again can show a higher `paid`. Each broken promise in a page takes a read lock of the state.
- **Test:** `TestAVerdictsEventSaysAllThatItsPromiseWasPaid` and `TestASplitBeforeAnOverrideIsPaid`.
