# 522. Members that go back with their anchors fork the record, although other nodes know better

- **State:** partly fixed
- **Found by:** an independent check
- **How it showed:** The three members started on old disks with old anchors, or with none yet after the upgrade. In another
  run, the only listed member was new. They published other blocks, and the sequencers and chains then stopped.
- **Cause:** A unanimous election asked only the members' own disks and anchors.
- **Fix:** Each question of a sequencer or chain says how far it has seen the record. The election waits for most
  sequencers or, after 15 s, for half of the chains, and fails if a sequencer or two chains know a later block. A wait that
  simply ends would fork whenever the members are started first. A wait for the sequencers alone would let an operator stop
  its penalties by staying away.
- **Cost:** Restarted members elect no leader while they run alone. A sequencer that lies can keep them down, until it is
  stopped and they are restarted; the error names it.
- **Test:** `TestWhichWitnessesAnElectionNeedsAndBelieves` and
  `TestMembersOnNewMachinesFoundNoSecondRecordBesideASequencerThatKnowsTheFirst`.
- **Known issue:** A rollback of the members and their anchors is not noticed before the election if the only nodes that
  know of it are oracles, a single chain, or nodes that start later than most sequencers.
