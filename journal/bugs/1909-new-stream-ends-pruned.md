# 1909. A new stream of receipts that is slow to start ends with `pruned`, or stalls

- **State:** partly fixed
- **Found by:** an independent check
- **How it showed:** It ended at once after an override, in a successor, or after a long outage. It gave nothing while
  settlement was down.
- **Cause:** Since the fix of bug 1340, such a stream took its position from the record, which may lie before a jump of
  the numbers.
- **Fix:** A gateway remembers how far the promises had come in the last two minutes, and the client names its start by
  `ageMs`. Only if the gateway is newer than that start, or of release 4, does the record still decide. `pruned` then
  says that promises may have been missed.
- **Cost:** One more option of the subscription.
- **Test:** `TestAStreamOfReceiptsThatStartsLateNeedsNoRecord`, which fails without the fix, its counterpart in the SDK,
  and `TestAPositionInThePastIsNeverTooLate`.
- **Still open:** A stream that is opened while every node is down for over a minute still ends with `pruned`.
  `TestAStreamThatBeganInAPowerCutFindsItsStart` is expected to fail.
