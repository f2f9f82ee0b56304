# 4650. A sequencer that catches up takes a full link of the leader from the clients

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** If a sequencer restarts while a flood fills the leader's link, as little as a tenth of the usual rate is served until it has caught up, and the lead may move (G16, G18).
- **No test:** It has shown only on separate machines, with the sequencers' links capped.
- **Found by:** an independent check [on separate machines](../runs/machines-of-release-7.md)
- **How it showed:** With links of 112 MB/s, the rate fell from 50,000 a second to between 8,000 and 26,000 for 2 to 5 s, in four runs of four. Three were of `40516146`, so it is older than the grants.
  With 87 MB/s, and after 8 s of absence, it fell from 70,000 to between 3,000 and 9,000 for 8 s. The lead moved twice, receipts took up to 7 s, and refusals outlasted the flood by 3 s.
  Two runs in which the sequencer stayed dead had no dip. No promise broke.
- **Cause:** The returning replica received 66 to 74 of the 87 MB/s, and the follower that made the majority 5 to 12. By reading, a catch-up may have 32 MiB in flight (`inflightBytes`), whatever else waits for the link.
  New entries and heartbeats queue behind that. The gateways are then granted less, and the catch-up takes that room too.
- **Fix:** None was tried. While a majority commits without the replica, the leader could keep less in flight to it, or the other follower could send it what it lacks.
