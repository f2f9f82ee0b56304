# 3461. A long list of first balances slows every start

- **State:** fixed
- **Found by:** the final check of release 6, in the schedule `final`
- **How it showed:** On busy cores, service was back 4.4 s after all sequencers and members had been started, in both of two runs. A sequencer needs 0.8 s of processor time to start, and a gateway 0.6 s.
- **Cause:** `evm.GenesisHeader` hashes the chain's whole first state at each call, also in a node that has a checkpoint.
- **Fix:** A process works it out once, and hashes no empty code or storage. It still does so with a checkpoint.
- **Test:** `TestAFrozenGenesisHashesEachFirstStateOnce`
