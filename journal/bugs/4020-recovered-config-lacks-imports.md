# 4020. `recover apply --out` leaves a joined chain's state out of the new configuration

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `recovered/config` had no `imports/`, so the chain never started.
- **Cause:** Only the files of the configuration and of `keys` were copied.
- **Fix:** The whole configuration is copied, but for what package `inventory` calls remade, the sources and the result. A state that the
  configuration lacks is taken from a backup or from a host's configuration.
- **Cost:** None.
- **Test:** `TestEveryRecoveryCarriesWhatCannotBeMadeAgain`, `TestRecoveriesKeepAllOfAJoinedChain`.
