# 154. A gateway whose clock is slow executes a bundle whose last block has sealed

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With the gateway's clock 5 s behind, a bundle that allowed block 4 was executed in block 6.
- **Cause:** The gateway turned the last block into a relative limit, by its own clock.
- **Fix:** The fix of bug 7: the absolute block reaches the book.
- **Cost:** As for bug 7.
- **Test:** `TestNoPromiseIsForABlockAfterTheLastAcceptableOne`, which fails without the fix. The tester's script now
  passes.
