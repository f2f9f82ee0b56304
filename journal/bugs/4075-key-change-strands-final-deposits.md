# 4075. After a change of a signing key, a bridge can never credit the deposits that it has not presented yet

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A deposit was final, the leader got a new key, and the bridge followed that. 80 s after the promise, no receipt that
  the bridge accepts could be had.
- **Cause:** A contract cannot tell when a receipt was signed, so it drops a retired key at once. After 72 s the sequencers had only a
  batch's first signature.
- **Fix:** If that signature is not of an active key, the gateway asks for a new one. A sequencer gives it if it has kept the old one, and a
  member has the batch in the record. That also serves after a theft, and contracts that are deployed already. To let the contract go on
  trusting a retired key lost: whoever found that key could then forge deposits for ever.
- **Cost:** Such a look-up takes another round, and the first one of a batch a transfer from a member. It works only while a member keeps
  the statement.
- **Test:** `TestAnActiveKeySignsAnOldBatchAgainOnlyIfTheRecordHasIt` and `TestAnOldReceiptComesUnderAnActiveKey`.
