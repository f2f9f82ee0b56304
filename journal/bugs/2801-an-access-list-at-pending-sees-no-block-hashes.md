# 2801. An access list at `pending` sees zero for the hashes of sealed blocks

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The contract `60034303 40 600b57 5f5ffd 5b00` reverts if the hash of the third block back is zero. Under a leg every 50 ms, 13 of 80
  access lists at `pending` said `execution reverted`. No call and no estimate did.
- **Cause:** The library makes that method's EVM with `GetEVM` and no block context. `pendingBackend` leaves `GetEVM` to the library, which walks the
  stored chain from a parent whose hash only stands in.
- **Fix:** `GetEVM` takes the headers from the view.
- **Test:** `TestEveryTrialAtPendingSeesTheHashOfASealedBlock`.
