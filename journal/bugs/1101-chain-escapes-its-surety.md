# 1101. Another's chain can run without the surety that it should need

- **State:** open
- **Found by:** [an independent review](../runs/review-of-changed-judges.md), by reading
- **How it would show:** A successor keeps a chain whose addition the record has lost. Or a chain is added before
  `admin finish-upgrade`, while `add-chain` prints that it will need a surety under release 3. Either chain then sells penalties
  that no surety covers, and its team can collect them, within G14.
- **Cause:** Only `applyChainTx` in `internal/record/rules/chains.go` creates the empty surety, and only under release 3.
  `Transit.Extend` gives every other chain none. That a founding chain, or one that gets its recipient later, has none is
  [by design](../money.md).
- **Not tried:** Asking `NeedsSurety` in `Transit.Reconcile` for each chain that the record lacks, and having `add-chain` refuse such a
  recipient until release 3 is in force.
- **Test:** none
- **Known issue:** Such a chain has no surety until its team pays one.
