# 690. A rollback of all data directories that crosses no settlement block goes unnoticed

- **State:** limit
- **Found by:** an independent check
- **How it showed:** The members were stopped, all data directories were copied, and the sequencers served for 6 s more.
  On the copies, with intact anchors, the network served at once. It signed 288 sequence numbers twice, and a report of one
  conflict slashed 1,000 ether. On a healthy network, a rollback by 0.3 to 0.5 s did the same.
- **Cause:** Only the members had anchors, which move once a block. The sequencers' witnesses had all gone back with them.
- **Fix:** Each sequencer writes its last promise's number and basis to an anchor. A unanimous election hears every
  sequencer's anchor as one more witness, so the sequencers stay down and name `admin override`.
- **Cost:** Up to 25 fsyncs a second on each sequencer, for which no receipt waits. A sequencer that cannot write its
  anchor stops.
- **Test:** `TestAnyOneAnchorKeepsSequencersDownWhoseDisksAllWentBack` and
  `TestAnAnchorKeepsTheLastPromiseThroughAPowerCutAndADamagedOneKnowsNone`.
- **Limit:** A rollback is not noticed if it loses only promises that no anchor had yet. G35 says how far anchors lag.
