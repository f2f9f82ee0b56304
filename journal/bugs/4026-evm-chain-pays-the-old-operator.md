# 4026. An EVM chain pays its fees to the replaced operator's key

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A chain's node missed settlement around `set-operator`, and settlement then stayed down. A block that it sealed without
  news paid 1.05 ether to the old key, and became final.
- **Cause:** Such a block is discarded if the record has changed its parameters. That check lacked the operator, which release 6 added to a
  block's payments.
- **Fix:** It compares the operator too.
- **Cost:** None.
- **Test:** `TestAnEVMBlockIsNotPostedWithTheFeesOfAFormerOperator`.
