# 4590. After a flood, the load generator keeps getting `nonce_too_low`

- **State:** fixed
- **Found by:** an independent check on separate machines, as a part of bug 4104
- **How it showed:** From the end of a flood to the end of the run, about 45 requests a second got `nonce_too_low`. On one machine, 12 s
  of 130,000 a second from 300,000 accounts left 2,359 in the next 20 s.
- **Cause:** The generator, and not the product. It left a slow or silent gateway, and sent its open requests to the next. That shed
  them, while the first copies were admitted. A refusal speaks only of its own attempt (G10), but the generator took the nonces for
  unused. Each such sender failed once, at its next request. Of the 1,686 refusals from 4 s after the flood on, 1,680 reused the nonce of a
  request that was sent twice and refused. The other 6 reused one that had a receipt. The audit, which checks that a request that was
  sent once and refused never lands, was clean. Both clients keep such an outcome unknown.
- **Fix:** After such a refusal, or a timeout, the sender asks for its pending nonce when its next request is drafted, 80 ms ahead.
  To send the request again until it is settled, as the clients do, would have added to the flood.
  In a flood with two pauses of gateways, 8,113 shed requests had been admitted, and 9 `nonce_too_low` came later than 8 s after it. We did
  not trace those. The old generator got 4 for 864 in the same workload, so this pair of runs proves little. In the first flood it got 1,686 for 19,220.
- **Cost:** Up to 32 reads are under way, and only after such refusals.
- **Test:** `TestASenderAsksForItsNonceAfterTheRefusalOfASecondCopy`.
