# 4053. `follow chain` says that a contract with 100 ether "has at most 0 wei"

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It said so of a contract that its chain had brought.
- **Cause:** The table of accounts has no balance for such a contract, and the command printed its row as a bound.
- **Fix:** The command says that the blocks do not tell.
- **Cost:** None.
- **Test:** `TestAChainJoinsAndLeavesWithItsState`.
