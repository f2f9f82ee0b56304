# 336. An override under a sequencer whose clock is fast closes every chain for as long

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The one surviving sequencer came back with a clock that was an hour fast. After the override no
  chain got promises, even once that clock had been corrected.
- **Cause:** An override skips the blocks that a lost promise could have had. It counted them from the leader's clock,
  if that was ahead of the chain's, and skipped blocks never open again.
- **Fix:** The leader's clock now counts only up to the later of two bounds: the override's date, which comes from the
  operator's clock, and the last block at which a window could have begun, given the chain's final blocks. Either bound
  alone covers every lost promise, the first if the operator's clock is right, and the second if settlement has lost
  nothing. The chain's own clock counts as before.
- **Cost:** With a fast clock at the leader, the chains still reopen up to about 20 s later than usual.
- **Test:** `TestAnOverrideBelievesTheLeadersClockOnlyAsFarAsTheOperatorsOrSettlement`, which fails without the fix. The
  tester's script now passes.
