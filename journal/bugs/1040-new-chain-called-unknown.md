# 1040. A gateway calls a new chain unknown after an outage of the sequencers

- **State:** fixed
- **Found by:** random seeds of the simulation
- **How it showed:** All sequencers were paused or cut off while `add-chain` ran. The command succeeded, and just after the
  sequencers were back, a request for the new chain got `unknown_chain`.
- **Cause:** A gateway trusted its list of chains for a second after any leader's heartbeat. But that leader had yet to
  hear from settlement, and a heartbeat may itself be seconds old.
- **Fix:** Before it says that there is no such chain, a gateway asks settlement for the list's version, once for all the
  calls that wait. It answers `unavailable` if its list is old, or settlement is silent. The timer is gone. An age in the
  heartbeat would have been cheaper, but cannot cover the time in a socket.
- **Test:** `TestOnlyTheRecordCanShowThatThereIsNoSuchChain`
