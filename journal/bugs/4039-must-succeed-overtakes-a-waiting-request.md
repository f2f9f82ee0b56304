# 4039. A request with `mustSucceed` overtook a waiting request of its own batch

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The first request of a batch waited for its block. The second had `mustSucceed`, the same nonce and half the
  fee, and got the promise, against G12.
- **Cause:** A request with a trial could not wait, and only one that may wait names its connection to the book.
- **Fix:** It now waits in the book as any other. No trial outlasts a wait, so the book then says `contended`, and the gateway tries
  it again. See [one-record-for-each-request.md](../one-record-for-each-request.md).
- **Cost:** A replica of release 6 cannot read such a request, so this starts at `finish-upgrade`.
- **Test:** `TestATriedRequestWaitsAsAnyOtherAndNoTrialOutlastsTheWait`, `TestATriedRequestWaitsInTheBookAsAnyOtherDoes` and
  `TestARequestOfRelease7StaysOutOfAnOlderLog`.
