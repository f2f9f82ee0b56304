# 1317. A `set-chain` during a long outage of the chain overrode all later ones for as long again

- **State:** fixed
- **Found by:** an independent check on real processes, at `16cebb7f`
- **How it showed:** A chain was two hours late, and `set-chain` named its block 3605. The chain left a gap and resumed at block
  63. A later change of the fee recipient named block 68, but the old recipient got all fees.
- **Cause:** The change's time was turned into a block number without the gap that was yet to come. The later change's period then
  ended before the earlier one's, and the first period that covers a block wins.
- **Fix:** From release 5 on, a change holds at the latest from the first block that cannot have been promised yet. No gap begins
  before that block, and a clock that is far ahead cannot move it. A change also ends every earlier period, so it mends a list that
  release 4 has left, and it never names a block that is final. We rejected moving the periods when a gap is recorded, because the
  block that the command has named would then be wrong.
- **Cost:** If a change lands in the very second in which a stopped chain posts its backlog, some of those blocks may still
  show the old parameters. They hold no transactions.
- **Test:** `TestAChangeOfAStoppedChainHoldsForItsFirstNewPromise`.
