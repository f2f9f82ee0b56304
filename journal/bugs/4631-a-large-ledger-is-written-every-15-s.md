# 4631. Every member and oracle writes the whole ledger every 15 s

- **State:** fixed
- **Found by:** the search for the cause of [4304](4304-settlement-falls-behind-on-a-starved-host.md)
- **How it showed:** In that test, checkpoints took ever more of the writers' time. By the same rule, an idle network that had once paid a million promises wrote
  about 55 MB on each of five nodes every 15 s, for good.
- **Cause:** A checkpoint holds every balance and every paid promise, and was due after 15 blocks, whatever its size.
- **Fix:** The next is due only once the blocks since the last outweigh it, without its open promises. A block weighs its bytes and 32 KiB. It is still written 15 blocks after it was taken, at the latest.
- **Cost:** With a ledger of over 480 KiB, a start judges more blocks again, and a node keeps those: at most as many bytes as the ledger has, and one block for each 32 KiB of it.
- **Test:** `TestALargeLedgerIsNotWrittenAgainForAFewSmallBlocks`
