# 64. Kept promises are judged broken if the sequencers are down for over 390 blocks

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The last receipts before all sequencers died were recorded after the outage. Their legs had landed,
  and all were paid as broken.
- **Cause:** The rules counted a leg only if its block had become final within the look-back, and nothing bounds how
  late a statement comes.
- **Fix:** The rules' state keeps each final block that has positions until a statement has named its last position or a
  later place. A promise that is judged on such an old block is tracked, so its verdict can be read after the block is
  pruned.
- **Cost:** The record is now version 3, the rules' checkpoint version 3 and settlement's log version 2. Older disks are
  refused, so a running network cannot be upgraded. The sample record was written anew. The state holds the hashes of
  blocks whose statements are missing; an operator who hides promises can make that grow.
- **Test:** `TestAStatementIsJudgedOnItsBlockHoweverLateItComes`, which fails without the fix. It replaces a test that
  expected the wrong verdict; the look-back's bound is now checked by
  `TestABlockThatTheStatementsHavePassedCountsOnlyWithinTheLookback`. The tester's script now passes.
