# 4261. A team sees a cut before the leader does

- **State:** partly fixed
- **Kind:** attack
- **Known issue:** A team that learns of a cut between the sequencers and settlement within 300 ms, or otherwise than by the record before the next block,
  can still take its surety's worth from the escrow (G52).
- **Found by:** an independent check
- **How it showed:** A team sent probes, and watched for the first settlement block that lacked them. It then bought 2 ether of penalties,
  and stopped its node. The escrow paid.
- **Cause:** The first fix of bug 4012 closed the chain 750 ms after that block was due.
- **Fix:** The leader goes by the members' answers, which all of them now give to each question. After 300 ms without them, it closes the
  chain from 200 ms before the next block is due. To end the race, the record would have to learn that the sequencers were alive in a cut,
  and then excuse nothing. That needs a new action of the record, and was not built.
- **Cost:** Each member answers each sequencer ten times a second. If the leader's own link to settlement is cut, such a chain closes for
  about 200 ms, once.
- **Test:** `TestAChainWithASuretySellsNothingThatAnOutageWouldExcuse`, of which one step is expected to fail.
