# 165. A wallet sees a payment in its balance, and cannot spend it

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After `await tx.wait()`, spending the money failed with `INSUFFICIENT_FUNDS`, five times of five.
- **Cause:** The book counts a credit only once it is final, which is up to a settlement block after `latest` shows it.
  Wallets take the refusal as final.
- **Fix:** If the sender's `latest` balance covers a refused transaction, /chain/NAME asks again every 250 ms, for up to
  3 s. `latest` shows only blocks that settlement holds, so at the default settings they are final within a second. The
  further requests were not charged: see bug 202. With settlement blocks of over 3 s the wait can end first, because a
  send must be answered within 5 s. The refusal is then the documented one, since the final balance does not cover the
  transaction.
- **Cost:** A transaction that fails only because of its sender's open legs is refused up to 3 s later.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestThePendingBalanceIsWhatARequestMaySpend`.
