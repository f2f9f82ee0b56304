# 3460. The late repeat of a paid request is told that its nonce may be spent

- **State:** fixed
- **Found by:** the final check of release 6, in the schedule `final`
- **How it showed:** Send a bundle on quay and ferrow, and wait 75 s after its verdict. Stop quay's process, and at once send another transaction there with the same key. Repeat the
  bundle 18 s later. The API's reference says that a nonce which a final block has used gets `nonce_too_low`, whatever else applies.
- **Cause:** `withSettledNonce` in the gateway's resolver waits for the sender's next nonce, and without that gives up, although the request's legs are in final blocks.
- **Fix:** While it waits for the next nonce, the gateway also looks the transaction up, on its chain or in the record. If it has landed, the answer is `nonce_too_low`, without
  `expectedNonce`. Asking the chain for its nonce after the wait did not do: the time was up, and that chain is the one that is away.
- **Test:** `TestANonceInABlockIsTooLowWhileALaterLegIsInDoubt`
