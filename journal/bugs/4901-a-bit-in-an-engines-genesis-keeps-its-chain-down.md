# 4901. One flipped bit in an engine's `genesis.json` kept its chain down

- **State:** fixed
- **Found by:** an independent check, which damaged each file of an engine in turn
- **How it showed:** Every start failed with "is not the directory of this chain's engine; choose that one, or an empty one" (G56). An operator who followed that advice lost
  the only receipts and logs of a pruned chain. By reading, `leave` and a successor passed over such an engine's history too.
- **Cause:** The whole file, which has no checksum, said whose the directory was.
- **Fix:** The name of an empty file says that, as in a node's directory, and the genesis file is written anew. All three places ask one function.
- **Cost:** One more file, which release 6 ignores. A directory of release 6 is protected from its first start under this release on.
- **Test:** `TestAnEnginesDirectoryStaysItsChainsWhateverBefallsItsGenesisFile`. It uses the new functions, so only the check's script was seen to fail without the fix.
