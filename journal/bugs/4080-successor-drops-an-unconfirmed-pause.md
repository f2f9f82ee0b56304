# 4080. A successor reopens a chain that was paused while settlement was down

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The notes had the pause, and the successor made promises there.
- **Cause:** Whole logs outranked every note, although they lack just such a pause.
- **Fix:** A noted pause counts unless the logs outlast it by a minute. The plan names each chain that stays paused.
- **Cost:** A pause that another directory has ended in the logs' last minute comes back.
- **Test:** `TestASuccessorKeepsAPauseThatSettlementNeverGot`.
