# 4223. A request with `waitFor: "delivered"` leaves an earlier payment on a healthy chain without its receipt

- **State:** fixed
- **Found by:** a tester of the clients
- **How it showed:** The two shared a batch, and a chain of the later one paused. The payment ended in `outcome_unknown`.
- **Cause:** A batch is answered as a whole.
- **Fix:** A pipeline asks for every receipt at the commit. It then repeats the requests that wait for their delivery, apart from
  all others.
- **Cost:** Such a request takes a second call, which counts toward the rate, and adds a round trip.
- **Test:** `TestARequestThatWaitsForItsDeliveryHoldsUpNoOther`, and `sdk/test/batches.test.ts`.
