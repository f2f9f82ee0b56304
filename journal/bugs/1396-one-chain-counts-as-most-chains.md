# 1396. One chain with a standby counts as most chains, and can keep settlement down

- **State:** fixed
- **Found by:** an independent check on real processes, at `16cebb7f`
- **How it showed:** Both nodes of one of two chains reported block 1,000,000 without an attestation. Restarted members elected no leader.
- **Cause:** The members believed the median of the bare reports of all nodes of chains, and took those nodes from the file at their start.
- **Fix:** They believe only attestations, and take the chains from the record and the present `network.toml`.
- **Cost:** None.
- **Test:** `TestWhichWitnessesAnElectionNeedsAndBelieves`.
