# 201. Behind a load balancer, a wallet's concurrent transfers are refused as "nonce too high"

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Of 60 transfers that went alternately to two gateways, three quarters were refused after 3 s.
- **Cause:** In the fix of bug 97, the pause between two checks of a gap only ever doubled, so each gateway waited
  longer and longer for the other.
- **Fix:** The pause returns to 2 ms whenever the sender's next nonce advances, and is at most 256 ms. The 60 transfers
  take 0.4 s. The wait is still 3 s, in which some hundreds of changes between gateways fit.
- **Cost:** More queries for a held sender. Those that follow a pause count against the client's rate.
  That refused the client's own calls, until the fix of bug 230.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestAThousandNoncesInReverseAreAllPromised`.
