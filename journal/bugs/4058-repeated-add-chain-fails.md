# 4058. The repeat of an interrupted `add-chain` fails, and says that the chain's ID is taken

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** So it did once the node had started, or with `--config` once the file had the node.
- **Cause:** The command took a chain for its own only until then.
- **Fix:** A chain with the same terms is the command's own, also if the first run's order overtakes the second's. Otherwise the error names the flag
  that differs.
- **Cost:** A test expected the exact repeat to fail. It now expects it to succeed and change nothing, and one with another gas limit to fail.
- **Test:** `TestARollupJoinsChangesAndLeavesAndNoOtherIsRefused`, `TestAChainLeavesWithExactlyItsFinalBlocks`.
