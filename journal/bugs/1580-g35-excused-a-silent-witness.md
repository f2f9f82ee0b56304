# 1580. G35 excused members that passed over a silent witness

- **State:** fixed
- **Found by:** an independent reading of the guarantees' limits, at `16cebb7f`
- **How it showed:** The limit allowed a fork of the record if all who knew better were silent for 3 s.
- **Cause:** The wait for witnesses ended by itself.
- **Fix:** That of [bug 522](522-members-go-back-with-their-anchors.md). The limit is gone.
- **Cost:** As there.
- **Test:** `TestWhichWitnessesAnElectionNeedsAndBelieves`.
