# 4081. A request with `mustSucceed` that waited for its delivery got the next request refused

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** While one chain was slow, the same sender's next request for another chain got `overloaded` from an idle
  gateway, against G26.
- **Cause:** The line behind a trial opened only with the reply, and the time in that line counted as time in the queue.
- **Fix:** The line opens as soon as the request has its promise. Lines now come after the queue, so its limit cannot apply to them.
- **Cost:** None.
- **Test:** `TestAReceiptThatAwaitsItsDeliveryHoldsUpNoRequest`.
