# 1327. One flipped bit made pruned transactions read as null

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The look-up gave an internal error, and after a restart null. Nothing reported it.
- **Cause:** A damaged table was left out, and no one noted the gap.
- **Fix:** Each table of [the index](../pruned-index.md) names its blocks. A gap denies nothing, shows as `repairing`, and
  is filled from other nodes.
- **Test:** `TestAPrunedTransactionIsNeverDenied`
