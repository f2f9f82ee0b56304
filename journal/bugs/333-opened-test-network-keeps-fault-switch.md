# 333. A `--testing` network that is opened to the public as the runbook says can be stopped by anyone

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With `[tuning.limits]` deleted as advised, three requests to `/fault` stalled settlement.
- **Cause:** The runbook and `keelhaul init` gave the advice for `--workload` for `--testing` too. That flag also turns
  on the fault switches, in the genesis.
- **Fix:** Both now say never to open such a network, and to make a new one. The switches are what the flag is for, so
  they stay.
- **Cost:** none
- **Test:** `TestInitDoesNotSayThatATestNetworkCanBeOpenedToThePublic`, which fails with the old advice.
