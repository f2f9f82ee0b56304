# 93. One settlement member's corrupt disk ends the Go client's calls

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `WaitVerdict` and the streams ended with the first member's internal error, although two healthy
  members were given.
- **Cause:** Go took an error without a reason as final. Both clients took one node's `pruned` as final.
- **Fix:** An error without a reason goes to the next node. `pruned` is final only when every node has said so.
- **Cost:** While one of its nodes is down, a client gets `unavailable` for pruned history, and a stream waits for that
  node.
- **Test:** `TestOneMembersFailureIsNotFinal` and its counterpart in the SDK, which fail without the fix. The tester's
  script now passes.
