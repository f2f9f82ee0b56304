# 2463. `lost` says that every copy is damaged, while an oracle serves the block

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The same old blocks were damaged on all three members. Each answered "every copy of that history is damaged; ask the operator
  for a backup", while the archive served them. The gateway's verdicts and late claims were right.
- **Cause:** A node asks only the members for the blocks of a hole, as the manual says. The advice claimed more.
- **Fix:** The advice says who lacks the block, and names oracles and archives.
- **Test:** None, since only a text has changed.
