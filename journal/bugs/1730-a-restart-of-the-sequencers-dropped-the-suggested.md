# 1730. A restart of the sequencers dropped the suggested price

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `eth_gasPrice` fell from 49 base fees to 1 within 7 s of the demand.
- **Cause:** The peak of the last 30 s was only in the memory of each process.
- **Fix:** Replicas pass their peaks on in their reports, with Unix times. Ages would have let two replicas keep a peak
  alive by rounding.
- **Cost:** A few bytes in each report while a price is raised. A loss of all sequencers at once still forgets the peak.
- **Test:** `TestAReplicaThatStartsLearnsThePeakOfItsPeers`
