# 4402. The book gives up a tried request's place before its next attempt

- **State:** fixed
- **Found by:** an independent check of the fixes of bugs 4279 and 4281, which had caused it
- **How it showed:** A batch had a call with `mustSucceed` that waited for a block, and a payment. The call got its promise, and the payment
  `nonce_too_high`: 16 of 35 times if the chain's node restarted as that block opened, and 15 of 15 if its engine stalled for 1.8 s.
  With 150 costly calls that waited for one block, it was 26 of 300, on busy cores.
- **Cause:** The book keeps the place for 2 s, but a gateway waits out a restart for up to 3.5 s, and may wait for a place in its lane. And a failed trial ends the place, though
  a gateway repeats one that could not be made.
- **Fix:** An attempt says whether it is the gateway's last, and the book keeps the place until that one, or until the gateway's time for the
  request is over. A true revert is a last attempt, so it holds up nobody. The special case for restarts is gone.
- **Cost:** One bit in a trial, which only a request that may wait has, and so only after `finish-upgrade`. If a gateway gives a request up in
  its lane, the sender's later requests on that connection wait up to 4 s longer.
- **Test:** `TestRequestsWaitInTheBookBehindTheNextAttemptOfATriedOne` and `TestTheBookKnowsWhetherAndHowLongAnAttemptMayFollow`.
