# 4811. Two missing tries make the library's workers race

- **State:** fixed
- **Found by:** the race detector, in the test of [4510](4510-a-missing-trie-node-was-not-damage.md)
- **How it showed:** Two workers of a commit wrote the state's error at once. A torn error could crash the engine, in place of its rebuild.
- **Cause:** `StateDB.setError` has no lock.
- **Fix:** A seal's read of a missing node ends the engine by itself, so the library never gets that error.
- **Cost:** none
- **Test:** `TestATrieNodeThatTheCommitMissesIsDamage`
