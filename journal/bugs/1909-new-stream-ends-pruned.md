# 1909. A new stream of receipts that is slow to start ends with `pruned`, or stalls

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It ended at once after an override, in a successor, or after a long outage. It gave nothing while
  settlement was down.
- **Cause:** Since the fix of bug 1340, such a stream took its position from the record, which may lie before a jump of
  the numbers.
- **Fix:** A gateway remembers how far the promises had come in the last two minutes, and the client names its start by
  `ageMs`. Only if the gateway is newer than that start, or of release 4, does the record still decide. A count of its
  blocks goes too far back after a power cut. So if that position is pruned, the client finds a closer one by the blocks'
  times. A further `pruned` says that promises may have been missed.
- **Cost:** One more option of the subscription. If the counted position is not pruned, the stream begins as much too
  early as the outage was long.
- **Test:** `TestAStreamOfReceiptsThatStartsLateNeedsNoRecord`, which fails without the fix, its counterpart in the SDK,
  and `TestAPositionInThePastIsNeverTooLate`.
  `TestAStreamThatBeganInAPowerCutFindsItsStart`, and its counterpart, cover the power cut.
