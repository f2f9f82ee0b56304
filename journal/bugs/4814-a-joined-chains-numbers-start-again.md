# 4814. A joined chain's block numbers start at 0 again

- **State:** fixed
- **Found by:** an independent review of [the decision](../evm-moving.md)
- **How it showed:** By reading. A contract that has stored the block 5,000,000 as the end of a lock sees block 1 next.
- **Cause:** The brought state is that of block 0.
- **Fix:** `add-chain --number N` puts N into the record. The chain's first block is then N, as a successor's is the head that it inherits, and all earlier ones count as pruned. The engine starts from a
  copy of block N, with 256 empty headers before it. A dump does not tell its number, so the import refuses a state with a contract that reads `block.number` unless it is given.
- **Weighed:** An offset in the instruction `NUMBER` alone would need a changed EVM in every call of the library, and `leave` would take the numbers back again. Real empty blocks up to N would take hours.
- **Wrong guess:** That "every store takes a chain to begin at 0" made this large. Pruning and successors had already taught nearly all of them otherwise. A first trial of 15 edits served block 5,000,002.
- **Cost:** A field in the record and in `keelhaul_network`, from `finish-upgrade` on. Clients of release 6 misjudge the times of such a chain, and of no other. Stock geth goes on from it after `leave`,
  but cannot import its blocks from a genesis. N times the slot must be less than the time since 1970. `BLOCKHASH` does not give the old chain's hashes.
- **Test:** `TestAJoinedChainCountsOnFromItsOldNumber`, `TestAChainKeepsItsNumbersOnlyWithAStateAndUnderRelease7`, `TestNoContractSeesItsBlockNumberGoBack`,
  `TestADumpNamesTheContractsThatReadTheTimeOrTheNumber`, `TestAChainsOffsetIsThatOfItsBlockZero`
