# 405. While one chain is silent, its polls cost their address its WebSockets to other chains

- **State:** open
- **Found by:** an independent tester
- **How it showed:** With Ferrow paused, 25 reads of its receipts a second made the gateway close all ten of the same
  address's subscriptions to Quay within 5 s. With Ferrow killed, they stayed open.
- **Cause:** Since the fix of bug 402, a poll spares WebSockets only once an attempt has failed. At a silent chain that
  takes 5 s, and the address's 100 connections are full sooner. So bug 392 is back for this case.
- **Fix:** None has been tried. A poll could count as waiting after half a second. The fix of bug 402 stays, because that
  bug failed payments with no fault.
- **Cost:** none
- **Test:** `TestAPollOfASilentChainCostsNoWebSocketItsConnection`, which is expected to fail.
