# 1101. Another's chain can run without the surety that it should need

- **State:** fixed
- **Found by:** [an independent review](../runs/review-of-changed-judges.md), by reading
- **How it would show:** A successor keeps a chain whose addition the record has lost. Or a chain is added before
  `admin finish-upgrade`, while `add-chain` prints that it will need a surety under release 3. Either chain then sells penalties
  that no surety covers, and its team can collect them, within G14.
- **Cause:** Only `applyChainTx` in `internal/record/rules/chains.go` creates the empty surety, and only under release 3.
  `Transit.Extend` gives every other chain none. That a founding chain, or one that gets its recipient later, has none is
  [by design](../money.md).
- **Fix:** `Transit.Join` gives the empty surety to every chain that joins, in a recovery too. `add-chain` refuses such a recipient
  until release 3 is in force. A chain that release 2 has added counts as a founding one.
- **Cost:** If the record has lost the start of release 3, those earlier chains need a surety in the successor too.
- **Test:** `TestAChainWhoseAdditionTheRecordHasLostNeedsItsSuretyToo`. The command's refusal has none.
