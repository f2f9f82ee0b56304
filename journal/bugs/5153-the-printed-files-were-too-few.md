# 5153. The files that a command said to copy were too few

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With exactly the printed files, a chain that had joined with a state never got ready, and a successor's oracle did not start.
- **Cause:** The commands had a fixed list of their own, without `imports`, `inheritance.bin`, `chains.json` or an archive's mark.
- **Fix:** That list is deleted. They print the files that `pack` ships, from `Network.FilesOf`.
- **Cost:** None.
- **Test:** `TestReplaceNamesAllThatAnAddedChainNeeds` fails without the fix.
