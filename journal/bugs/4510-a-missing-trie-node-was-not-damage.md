# 4510. A trie node that the commit missed was not taken for damage

- **State:** fixed
- **Found by:** an independent check of the engine's seals, which flipped a bit of Pebble's MANIFEST
- **How it showed:** The chain stayed down with "missing trie node", and its engine was never rebuilt. No answer was wrong.
- **Cause:** Pebble takes a bad record of that file for its end, and drops the later tables. The library's commit then keeps only the text of the error, and the seal looked for its type.
- **Fix:** The seal asks the state for the error itself. It costs nothing.
- **Test:** `TestATrieNodeThatTheCommitMissesIsDamage`
- **Lead:** Such a hole might leave the flat copy stale, and a seal does not check what it only reads. That is [4810](4810-a-damaged-manifest-leaves-old-values.md).
