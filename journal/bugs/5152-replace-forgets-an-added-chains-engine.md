# 5152. `admin replace` still forgot the engine of a chain that was added later

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** As in [bug 4923](4923-replace-forgets-the-engine.md), for every chain that is not in the genesis.
- **Cause:** The command read neither `chains.json` nor settlement's list.
- **Fix:** It learns of the chain as `pack` does, by the same function.
- **Cost:** None.
- **Test:** `TestReplaceNamesAllThatAnAddedChainNeeds` fails without the fix.
