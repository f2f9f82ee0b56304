# 690. A rollback of all data directories that crosses no settlement block goes unnoticed

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The members were stopped, all data directories were copied, and the sequencers served for 6 s more.
  On the copies, with intact anchors, the network served at once. It signed 288 sequence numbers twice, and a report of one
  conflict slashed 1,000 ether. On a healthy network, a rollback by 0.3 to 0.5 s did the same.
- **Cause:** Only the members had anchors, which move once a block. The sequencers' witnesses had all gone back with them.
- **Fix:** Each sequencer writes its last promise's number and basis to an anchor. A unanimous election hears every
  sequencer's anchor as one more witness, so the sequencers stay down and name `admin override`.
  No signature leaves before some anchor has its promise; at first the anchors lagged by 50 ms.
- **Cost:** An fsync on the leader for each round of replies, in parallel with the chains'. Up to 25 a second on each follower.
  A sequencer that cannot write its anchor stops. See [silent-witnesses.md](../silent-witnesses.md).
- **Test:** `TestAnyOneAnchorKeepsSequencersDownWhoseDisksAllWentBack`, `TestNoReceiptLeavesBeforeSomeAnchorHasItsPromise` and
  `TestAnAnchorKeepsTheLastPromiseThroughAPowerCutAndADamagedOneKnowsNone`.
