# 251. After one gateway dies, both clients keep going back to it

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** While some of a client's requests were refused, its valid payments took 2 s, and most refusals
  became `outcome_unknown`, without end.
- **Cause:** The endpoint pool took an inconclusive answer of the healthy gateway for a failure, and so preferred the
  dead one again. New requests started there, which made their refusals inconclusive in turn.
- **Fix:** In both clients, the preference leaves a node only if that node gave no usable answer, or if another settled
  a call that it could not.
- **Cost:** none
- **Test:** `TestAnInconclusiveAnswerSendsNoLaterCallToADeadNode` and its counterpart in the SDK, which fail without the
  fix. The tester's script now passes.
