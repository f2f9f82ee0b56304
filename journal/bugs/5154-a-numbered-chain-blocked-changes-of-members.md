# 5154. A chain that joined with its block numbers blocked changes of members until its first block

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After `add-chain --number N`, and before that chain's first final block, `add-member` and `remove-member` failed with "no whole copy". If its node ran
  without its engine, every member's `/readyz` answered 503 (G26, G31).
- **Cause:** A member's empty copy counted as whole only while the final block was 0. This chain's begins at N.
- **Fix:** A copy holds nothing up to the block that the chain has brought, and is whole through that one.
- **Cost:** None.
- **Test:** `TestAnEmptyCopyIsWholeUntilAJoinedChainHasAFinalBlockOfItsOwn` fails without the fix. The check's two scripts hold with it.
