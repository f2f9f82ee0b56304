# 396. At an address with 100 idle connections, wallets fail payments that are made

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With no fault, other programs at a wallet's address had left 100 HTTP connections idle. Every
  payment with ethers, and a third of those with `cast`, ended in a reset connection, although the payee got the money.
- **Cause:** The first fix of bug 392 closed a connection with a poll before any other, however young the poll was and
  however long the others had been idle.
- **Fix:** Polls no longer rank first. While an address has any, its WebSockets rank last, and of its HTTP connections
  the one that has been silent longest is closed, as before bug 392.
- **Cost:** If waiting polls fill an address's connections, another HTTP call that has taken longer than any of them is
  closed first. For an address whose connections are nearly all WebSockets, see bug 402.
- **Test:** `TestAnIdleConnectionIsClosedBeforeAPoll`, which fails without the fix.
