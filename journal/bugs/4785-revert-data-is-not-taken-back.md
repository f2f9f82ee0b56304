# 4785. The stream of results does not take back a change of a revert's data alone

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it showed:** A leg reverted with an account's balance. The block before it was sealed with a payment to that account, and the stream
  called the old result final.
- **Cause:** A cursor's digest covered what a stored receipt has, so that it outlasts a restart of the engine. That has no revert's data.
- **Fix:** The digest also covers a hash of each failed leg's error and revert data. A seal stores those hashes, and they are pruned with their block.
  A new field in the cursor would have been refused by the gateways of release 6 during an upgrade.
- **Cost:** One more SHA-256 and 16 bytes on disk for each failed leg. An engine of release 6, or one that has the block from that release or from a copy,
  has no such hash. A reader who moves between it and another gets a block with a failed leg taken back and sent again, unchanged.
- **Test:** `TestAReaderIsToldIfOnlyTheReasonOfAFailureChanges`, which fails without the fix.
