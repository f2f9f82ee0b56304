# 402. At an address with 100 idle WebSockets, wallets fail payments that are made

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With no fault, other users at a wallet's address kept about 100 WebSockets idle. Every payment with
  ethers ended in a reset connection, although the payee got the money.
- **Cause:** Left over by the fix of bug 396. Any poll made its address's WebSockets rank last, so the wallet's own HTTP
  connection was closed.
- **Fix:** A poll counts as waiting only once an attempt has failed for an outage or an overload.
- **Cost:** If a chain is silent, a poll's first attempt takes up to 5 s to fail, which caused bug 405. While polls do
  wait, such an address still loses HTTP calls before idle WebSockets, which is the cost of bug 392.
- **Test:** `TestAnIdleWebSocketIsClosedBeforeAPollThatMeetsNoOutage`, which fails without the fix.
