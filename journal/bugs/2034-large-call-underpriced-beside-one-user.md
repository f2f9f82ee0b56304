# 2034. One small call in each block keeps a large call `underpriced`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** In blocks of 30 million gas that were 0.5% full, a call of 8.2 million had to pay 97 times the suggested price.
- **Cause:** The fix of bug 1836 applied only if no other unpaid gas was open.
- **Fix:** It applies while the other unpaid gas that is not final is at most half of one block's share.
- **Cost:** Beside such a call, later calls with unpaid gas wait for the next block, or pay more.
- **Test:** `TestALargeCallIsAdmittedBesideASmallOne`, which fails without the fix.
