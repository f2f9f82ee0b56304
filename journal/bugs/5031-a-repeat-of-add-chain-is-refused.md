# 5031. The repeat of release 6's `add-chain` was refused, with advice that could not work

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The upgrade asks for that repeat. If a contract read `block.number`, it said to add `--number`, and then that the chain has another one.
- **Cause:** The checks of `--number` and `--timestamp` also ran for a chain that had joined already.
- **Fix:** They refuse only a new chain.
- **Cost:** That refusal now needs an answer from settlement.
- **Test:** `TestOnlyANewChainIsRefusedForAContractThatReadsTheNumber`, and the check's script with the real release 6.
