# 1798. An idle Go pipeline counted its blocks from before a gap

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A tester read it in the code. In a test, a request for the next block only accepted 200 more.
- **Cause:** `AbsoluteOptions` used the copy of the network, however old.
- **Fix:** It refreshes a stale copy first, as the SDK does.
- **Cost:** None: the request did so a moment later.
- **Test:** `TestAnIdleClientCountsBlocksAfterAGap`
