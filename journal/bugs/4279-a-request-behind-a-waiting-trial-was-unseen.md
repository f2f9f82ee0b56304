# 4279. A payment behind a waiting request with `mustSucceed` could be neither found nor cancelled

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** For up to 8.5 s its look-ups said null, and a cancellation with a higher fee was refused. Then it was made.
- **Cause:** The fix of bug 4039 let the first request wait in the book, but kept those behind it at the gateway, so that they were
  not judged between its two attempts.
- **Fix:** The book keeps the first one's place for 2 s after its wait, and the next attempt takes that. So the gateway sends the
  others on as soon as the first waits.
- **Cost:** One more state of a waiting request in checkpoints, from `finish-upgrade` on. If the last trial is outdated too, the
  requests behind it wait 2 s for their refusal.
- **Test:** `TestRequestsWaitInTheBookBehindTheNextAttemptOfATriedOne` and `TestATriedRequestWaitsInTheBookAsAnyOtherDoes`.
