# 4. A chain acknowledges legs before they are durable, and may seal without them

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** A chain lost the last 1.3 s of its disk, and restarted while the sequencers were paused. Over 200
  promises broke.
- **Cause:** A restarted chain waited 1 s for any sequencer and 5 s for legs, and then sealed what it had.
- **Fix:** A restarted chain seals nothing until a majority of the sequencers have caught up (bug 192) and pinged it,
  and it has the legs of its overdue blocks. While no sequencer is current, it seals no block beyond the last leg that
  it holds, however long that takes. Legs arrive in order, so that leaves one block in doubt: the one with that leg. The
  chain seals it after 15 s, or sooner if its deadline is near (bugs 257 and 258). No rule is right for that block. A
  chain that was merely killed holds all of its legs, and breaks their promises by waiting. A chain on an older copy of
  its disk holds some, and drops the others by sealing. Both have the same bytes, and hear the same silence. A longer
  wait only moves the choice, since the held legs break at their deadline, 30 settlement blocks after the seal. An fsync
  before each acknowledgement would spare a power cut this case, though not an older copy, nor a receipt that was signed
  after 300 ms without an acknowledgement. It was built, and not kept. In two short runs of each version, at 2,000
  requests a second on four busy cores, the median latency was 12 to 14 ms with it, and 8 to 14 ms without. It puts six
  more disks in the way of every receipt, and was not tried at full load, with a stalled disk or with a power cut. The
  case of the test below remained.
  Nothing is lost unpaid, and no answer is wrong, whichever way the chain chooses.
- **Cost:** A chain that starts while the sequencers are down is not ready, and answers no reads, until they are back.
  If it reaches only a minority of them, it waits for 15 s.
- **Test:** `TestARestartedChainWaitsForSilentSequencersBeforeItSeals`,
  `TestALostLegIsSealedHoweverLongTheSequencersAreAway` and
  `TestARestartedChainWithoutSequencersSealsOnlyAsFarAsItHoldsLegs`, which fail without the fix. The tester's script
  passes. `TestABlockThatLostSomeOfItsLegsWaitsForTheSequencers` is expected to fail. Older tests now expect the longer
  wait after a start; the 5 s after a pause are tested as well.
- **Known issue:** If a chain loses some legs of a block in a power cut, and cannot fetch them from the sequencers
  within 15 s of its restart, it seals that block with the legs that it has. The other promises break, and are paid.
