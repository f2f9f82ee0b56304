# 444. After a restore, a kept promise that is claimed late is judged broken, and paid

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 422
- **How it showed:** After the runbook's restore, 30 receipts from after the backup were claimed over `lookback` blocks
  later, but before their deadlines. All were judged broken and paid, although their legs were in the promised blocks.
  30 that were claimed at once were honored.
- **Cause:** The chains post the lost blocks again just after the backup's height, but the receipts keep the deadlines
  of the lost history. A block counts for only `lookback` blocks, which is then shorter than the time in which its
  receipts can be claimed.
- **Fix:** A successor judges an old receipt by the positions in its inheritance, which is never pruned, and reads no
  height of the lost history. See [successors](../successors.md).
- **Cost:** Members and oracles of a successor hold 8 bytes for each position and each promise of the look-back.
- **Test:** `TestAKeptPromiseOfALostHistoryIsHonoredHoweverLateItIsClaimed`.
