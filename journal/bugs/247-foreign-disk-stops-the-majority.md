# 247. A disk of a lost history can be elected, and then stops the healthy replicas

- **State:** fixed
- **Found by:** a test that failed once on two busy cores
- **How it showed:** Settlement had gone on from empty disks, and one member got its earlier disk back. That member ran
  on, and the two healthy ones stopped with "this disk holds a history that the other replicas gave up". The simulation
  showed the same of the sequencers.
- **Cause:** The lost history had reached a later term. That term deposed the leader, and made the old log look like the
  best. If its replica campaigned first, it won unanimously, although it was suspect and a majority was trusted.
- **Fix:** A trusted replica gives no vote to a suspect one while it hears a trusted majority. That majority holds every
  committed entry, and elects one of its own.
- **Cost:** none
- **Test:** `TestADiskOfALostHistoryIsNotElectedOverATrustedMajority`, which fails without the fix.
  `TestAMemberWhoseRecordDiffersFromTheLeadersStops`, which first showed it, then passed 20 times in a row.
