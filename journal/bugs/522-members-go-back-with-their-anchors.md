# 522. Members that go back with their anchors fork the record, although other nodes know better

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The three members started on old disks with old anchors, or with none yet after the upgrade. In another
  run, the only listed member was new. They published other blocks, and the sequencers and chains then stopped.
- **Cause:** A unanimous election asked only the members' own disks and anchors.
- **Fix:** Sequencers, chains and oracles say how far they have seen the record, and any one of them stops the election. A
  chain shows a member's signature of the height, which it keeps on its disk. The election waits for each of them, however long,
  unless the operator waives it. A first fix waited only 3 s, and forked the record if all who knew better were late. See
  [silent-witnesses.md](../silent-witnesses.md).
- **Cost:** Restarted members elect no leader while any witness is down, until `admin waive`. A sequencer or an
  oracle that lies can keep them down, until it is stopped and they are restarted; the error names it.
- **Test:** `TestWhichWitnessesAnElectionNeedsAndBelieves`, `TestOnlyAMemberOfThisNetworkCanAttestAHeight`,
  `TestMembersOnNewMachinesFoundNoSecondRecordBesideASequencerThatKnowsTheFirst`, and the simulation's disasters.
