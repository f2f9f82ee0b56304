# 216. A deposit that is repeated as advised is confirmed, though another took its nonce

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A deposit's outcome was unknown, and an equal deposit followed. The first was repeated with
  `--nonce`. Both were confirmed, and one was made.
- **Cause:** The fix of bug 62 left the tag out of a repeat, so it matched any equal transaction with that nonce.
- **Fix:** The advice gives `--nonce` and `--tag`, with which the command sends the very same transaction. `--nonce`
  alone still means any equal transaction, and its help says so.
- **Cost:** A new flag.
- **Test:** `TestARepeatedOperatorTxIsTheSameTransaction`, which fails without the fix. The tester's script now passes.
