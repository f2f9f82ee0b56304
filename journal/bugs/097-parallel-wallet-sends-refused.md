# 97. Concurrent transfers from one viem account are refused as "nonce too high"

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Of 100 transfers with viem's `nonceManager`, 65 to 80 were refused.
- **Cause:** Separate HTTP requests arrive out of order. An Ethereum node holds a future nonce, and the gateway passed
  on the refusal at once.
- **Fix:** At `/chain/NAME`, a transaction whose nonce is too high is held for up to 3 s, and is forwarded again once
  the leader's next nonce has reached it (`ethrpc/gaps.go`). The gap may be filled at any gateway.
  This fix had gaps of its own: see bugs 201, 204 and 205.
- **Cost:** A real gap is refused after 3 s, and no longer at once. A wallet's transactions that are sent in the wrong
  order are admitted in the order of their nonces.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestAThousandNoncesInReverseAreAllPromised`.
