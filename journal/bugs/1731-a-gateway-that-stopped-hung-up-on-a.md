# 1731. A gateway that stopped hung up on a call of a slow chain

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `eth_sendRawTransactionSync` ended in "socket hang up" after 12 s, and the payment was made.
- **Cause:** The time for a stop was a constant, and the call may take four slots of its chain.
- **Fix:** It is derived from the slowest chain.
- **Cost:** A stop can take 52 s on a network with slots of 12 s.
- **Test:** `TestAStopOutlastsTheLongestCallOfTheSlowestChain`
