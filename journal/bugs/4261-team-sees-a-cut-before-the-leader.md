# 4261. A team sees a cut before the leader does

- **State:** partly fixed
- **Kind:** loss
- **In short:** A team that learns of a cut before the leader does can take its surety's worth from the escrow.
- **Known issue:** A team that learns of a cut between the sequencers and settlement within 300 ms, or otherwise than by the record before the next block,
  can still take its surety's worth from the escrow (G52).
- **Found by:** an independent check
- **How it showed:** A team sent probes, and watched for the first settlement block that lacked them. It then bought 2 ether of penalties,
  and stopped its node. The escrow paid.
- **Cause:** The first fix of bug 4012 closed the chain 750 ms after that block was due.
- **Fix:** The leader goes by the members' answers, which all of them now give to each question. After 300 ms without them, it closes the
  chain from 200 ms before the next block is due.
- **Cost:** Each member answers each sequencer ten times a second.
- **Test:** `TestAChainWithASuretySellsNothingThatAnOutageWouldExcuse`, of which one step is expected to fail.
- **Why no rule ends it:** An action by which the sequencers say that they were alive in a cut was proposed, and would not do. Take two runs. In one, the sequencers lose
  all their links at once, and promise for the 300 ms until they notice. In the other they lose only settlement, and a team that knows of it drops its link to them at that
  moment. The sequencers, the members and the record see the same in both, so the same party pays for those promises. In the first run that must not be the honest team. Only a
  receipt that waits for its chain would leave no such promise. The time from 300 ms until the next block can be closed, at the price of a closure at each stall of
  that length. A team that knows of a cut early does not need that time, so that was not done.
