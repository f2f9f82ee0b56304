# 1328. Pruning on a full disk made final transactions read as null

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** That followed a restart with a lower `retain_mib`.
- **Cause:** With no room for the index, the blocks were dropped without a mark.
- **Fix:** That leaves a gap in [the index](../pruned-index.md), which the members fill.
- **Test:** `TestAPrunedTransactionIsNeverDenied`
