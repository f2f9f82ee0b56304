# 469. With rare settlement blocks, the operator's transactions end in `outcome_unknown`

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** With a `settlementBlockMs` of 25,000, `collateral deposit` failed on a healthy network, and the
  deposit was made with the next block. With 12,000 it succeeded, because it asks three members in turn.
- **Cause:** A member waited 8 s for an action's block, and the command 20 s, whatever the time between blocks.
- **Fix:** Both now allow for three blocks. With the default genesis, nothing changes. A gateway still relays a claim for
  only 6 s, and then tells the client to repeat it, which is safe.
- **Cost:** With rare blocks, a command takes longer to fail while settlement is down.
- **Test:** `TestAMemberAwaitsTheBlockOfAnActionHoweverRareBlocksAre`, which fails without the fix.
