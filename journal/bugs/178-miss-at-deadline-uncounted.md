# 178. A miss that becomes final exactly at its deadline is not charged to the chain's budget

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** In a unit test: with other legs to close first, a missed promise left `Budget.Lost` at zero.
- **Cause:** The sweep released a promise at its deadline even if its final block was waiting to be closed. `countLoss`
  skips a released promise, and the block was not late.
- **Fix:** The sweep waits for a promise that has a leg in a final block which is still being closed.
- **Cost:** A change of the book's rules.
- **Test:** `TestAMissThatIsFinalAtItsDeadlineIsCounted`, which fails without the fix.
