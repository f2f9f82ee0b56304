# 821. `add-chain` with a wrong zone registers the chain, and then fails

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With `--zone` on a network without zones, the command failed after its transaction. The chain's
  name and ID were spent, and it had no node.
- **Cause:** The check before the transaction was a copy of the one in `AddNode`, and lacked the rules for zones.
- **Fix:** Both run the same code.
- **Cost:** none
- **Test:** `TestARollupJoinsChangesAndLeavesAndNoOtherIsRefused`
