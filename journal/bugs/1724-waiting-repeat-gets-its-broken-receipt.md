# 1724. A repeat got its old, broken receipt, and was then executed

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A request was sent again 70 to 72 s after its promise, which had broken, and had to wait in the book.
  Every read said that the payment was dead, and it landed under a promise that nobody was sent.
- **Cause:** An earlier promise replaced the ticket of a waiting request, although the book forgets a broken request 2 s
  before its archive does.
- **Fix:** For a request that waits, and for a query of its receipt, only a promise counts that the book will remember until
  the wait has ended. `keelhaul_getTransactionStatus` waits while a request with the transaction does.
- **Cost:** A look-up gets `unavailable`, and not null or `broken`, if such a wait outlasts 1.8 s.
- **Test:** `TestAWaitingRepeatIsNotAnsweredWithAPromiseThatItMayReplace`,
  `TestATransactionIsNotCalledMissedWhileARequestForItWaits`
