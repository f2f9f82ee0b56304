# 2801. An access list at `pending` sees zero for the hashes of sealed blocks

- **State:** open
- **Kind:** wrong answer
- **Known issue:** On an EVM chain, while two blocks are open, `eth_createAccessList` at `pending` runs with a `BLOCKHASH` of zero for all but the parent.
- **No test:** The fix will bring one.
- **Found by:** an independent check
- **How it showed:** The contract `60034303 40 600b57 5f5ffd 5b00` reverts if the hash of the third block back is zero. Under a leg every 50 ms, 13 of 80
  access lists at `pending` said `execution reverted`. No call and no estimate did.
- **Cause:** The library makes that method's EVM with `GetEVM` and no block context. `pendingBackend` leaves `GetEVM` to the library, which walks the
  stored chain from a parent whose hash only stands in.
