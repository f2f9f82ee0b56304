# 2424. `cancel` and `replace` say that an original may still land, when its block is pruned

- **State:** fixed
- **Found by:** an independent check, on chains that pruned their blocks within seconds
- **How it showed:** Once the block of a transaction that had landed was pruned, the look-up of its fate failed with `pruned`.
  `cancel` and `replace` then waited for a minute, and ended with the winner `open` and "the originals may still land".
- **Cause:** Both clients expected null for a pruned transaction. A chain whose index still has it answers with the error `pruned`.
- **Fix:** That error now gives the fate and the winner `pruned`, as the manual says.
- **Cost:** None. The clients do not take the error as proof that this transaction has landed, since it names no hash.
- **Test:** A case of `promise/testdata/replacements.json`, which both clients play.
