# 1820. A late seal left an EVM block no time to execute

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Nine slow calls and a transfer had receipts for one block. After an outage of all sequencers, all ten
  promises broke.
- **Cause:** The block waited until four settlement blocks were left, and geth starts on a block only once it is closed.
- **Fix:** An EVM block stops waiting sooner, by the time that the slowest contracts take for its legs' gas limits.
- **Cost:** A full default block waits about 16 s for silent sequencers, not 25 s. After that, a promise whose leg has not
  reached the chain breaks and is paid.
- **Test:** `TestAnEVMBlockStopsWaitingInTimeForItsExecution`
