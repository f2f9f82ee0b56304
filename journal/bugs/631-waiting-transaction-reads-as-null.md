# 631. A transaction that waits in the book reads as null, and then lands

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A wallet lost its connection, got null from `eth_getTransactionByHash` 1.8 s later, and the payment
  landed all the same.
- **Cause:** A look-up searched only the promises.
- **Fix:** The book answers `unavailable` for a request, or a leg, that waits. The gateway asks again, as in an outage.
- **Cost:** One hash for each leg that waits.
- **Test:** `TestALookUpDoesNotDenyARequestThatWaits`.
