# 95. Before `genesisTimeMs`, the network gives receipts that the clients reject

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With a launch time 100 s ahead, `send` failed with "its times are unfair" although the promise was
  made. A `cutoff` of 60 s did the same.
- **Cause:** `blockWindow` opened block 1 however far away its seal was.
- **Fix:** A chain gets no promises before the genesis time, by its own clock. The upper limit on `cutoff` came with the
  fix of bug 2.
- **Cost:** Requests before the launch get `chain_lagging`.
- **Test:** `TestNoBlockIsOpenBeforeTheGenesisTime`, which fails without the fix. The tester's script now passes.
