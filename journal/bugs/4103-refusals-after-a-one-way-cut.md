# 4103. After a one-way cut of a sequencer at full load, up to half of the requests are refused for 8 to 14 s

- **State:** fixed
- **Found by:** an independent check on separate machines
- **How it showed:** As above. One of the spells outlasted its cut by 7 s.
- **Cause:** Not proven: ten more cuts on separate machines did not repeat it, with the old code. The model does. If a slow spell is followed by a longer round trip,
  as when the slowest follower is needed, each gateway's cut of its budget keeps itself in force. At 70% of the capacity, refusals then went on for over 6 s.
- **Fix:** [The leader grants](../grants.md) what each gateway may have under way, and measures the distance.
- **Cost:** In a flood, a probe about every two seconds costs a quarter of a round trip of work. The heartbeat and its answer have new fields.
- **Test:** `TestRefusalsDoNotOutlastASlowSpell`, which fails without the fix, and `TestNothingIsRefusedBelowTheCapacity`, which does not.
