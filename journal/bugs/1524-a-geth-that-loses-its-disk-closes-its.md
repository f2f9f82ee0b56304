# 1524. A geth that loses its disk closes its chain for long

- **State:** open
- **Found by:** a review of the journal
- **Kind:** broken promise
- **Known issue:** A geth that loses its disk is fed its whole chain again. Without a standby, open promises break
  meanwhile (G56).
- **No test:** It is a time that grows over days.
- **How it showed:** It is fed every block again, which takes about a third of the chain's age. Without a standby the
  chain is closed meanwhile, and its open promises break and are paid.
- **Cause:** Only blocks are copied, and never geth's state.
- **Fix:** None was tried. It needs the snapshots of geth's state that pruning an EVM chain needs too.
- **Cost:** none
- **Test:** None. The time grows with the chain's age, and a test's chain is fed again within moments.
