# 364. A chain's newer disk that is put back after a restore shows lost payments as final

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Every node had gone back to a backup, and served. A chain was then started on its earlier disk. It
  rebuilt, and gave successful receipts for 304 payments that are in no final block.
- **Cause:** A rebuild kept every block up to the disk's own final one, without comparing any with settlement's.
- **Fix:** Settlement is never restored. After a loss of final blocks the network has another genesis, so a disk of the
  lost history is refused by its manifest, and no block is compared. The fingerprints of chains' blocks are gone. See
  [successors](../successors.md).
- **Cost:** A successor has another signature domain.
- **Test:** `TestARolledBackNetworkStaysDownAndItsSuccessorsPayOldReceiptsOnce` puts such a disk back.
