# 4083. At the early URL, ethers failed on the payment that followed an awaited receipt

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Of eight payments in a row, each after the receipt of the one before, three failed with `NONCE_EXPIRED`. An
  equal one got "already known", and was not made.
- **Cause:** ethers keeps the answer to each read for 250 ms, and an early receipt came within milliseconds. So it signed with the
  nonce that it had just used.
- **Fix:** `eth_getTransactionReceipt` gives an early receipt no sooner than 250 ms after the call. Counting from the send would
  miss the reads between the two, and a send at another gateway.
- **Cost:** Those 250 ms, also for viem. `eth_sendRawTransactionSync`, the results of `keelhaul_promise`, and a receipt from a block
  do not wait.
- **Test:** `TestAnEarlyReceiptOutlastsTheReadsThatEthersKeeps`.
