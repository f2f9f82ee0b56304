# 522. Members that go back with their anchors fork the record, although other nodes know better

- **State:** limit
- **Found by:** an independent check
- **How it showed:** The three members started on old disks with old anchors, or with none yet after the upgrade. In another
  run, the only listed member was new. They published other blocks, and the sequencers and chains then stopped.
- **Cause:** A unanimous election asked only the members' own disks and anchors.
- **Fix:** Sequencers, chains and oracles say how far they have seen the record, and any one of them stops the election. A
  chain shows a member's signature of the height, which it keeps on its disk. The election waits for most sequencers or,
  after 15 s, for half of the chains, and then up to 3 s for all others. A wait that simply ends would fork whenever the
  members are started first. A wait for the sequencers alone would let an operator stop its penalties by staying away.
- **Cost:** Restarted members elect no leader while they run alone, and 3 s later if any witness is down. A sequencer or an
  oracle that lies can keep them down, until it is stopped and they are restarted; the error names it.
- **Test:** `TestWhichWitnessesAnElectionNeedsAndBelieves`, `TestOnlyAMemberOfThisNetworkCanAttestAHeight`,
  `TestMembersOnNewMachinesFoundNoSecondRecordBesideASequencerThatKnowsTheFirst`, and the simulation's disasters.
- **Limit:** The rollback is not noticed if every node that knows better is down or cut off. Take a second run, in which all
  nodes lost power at the moment of the old disks, and those same nodes never come back. The members have the same disks
  and get the same messages in both runs, so they act alike. In the second they must elect a leader, or one dead chain
  would stop the network for good (G26, G28).
