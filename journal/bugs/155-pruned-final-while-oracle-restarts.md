# 155. While one oracle restarts, the gateway passes on the other's `pruned`

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A verdict read `honored`, `pruned` and `honored` in turn, and a stream ended although the network
  held its history.
- **Cause:** A hedged call joined one node's error with another's refused connection, and the result counted as an
  answer.
- **Fix:** While any node has given no conclusive answer, the errors of the others are dropped, so the call is
  `unavailable` and a subscription waits.
- **Cost:** While one oracle is down, history that both have pruned gives `unavailable`.
- **Test:** `TestAHedgedCallGetsPastAServerThatIsBusyOrHasPruned`, which fails without the fix. The tester's script now
  passes.
