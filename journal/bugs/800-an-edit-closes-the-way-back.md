# 800. An edit of network.toml during an upgrade keeps the old release from starting

- **State:** fixed
- **Found by:** an independent check of the rolling upgrade, on real processes
- **How it showed:** After `key api add` of release 2, and before `admin finish-upgrade`, no node of release 1 could start:
  `unknown setting tuning.evm_history_mib`. Adding a gateway or replacing a machine saves the file in the same way.
- **Cause:** An edit wrote every setting, also those that the file lacked and that had only their defaults.
- **Fix:** An edit adds no setting that is at its default.
- **Cost:** none
- **Test:** `TestAnEditAddsNoSettingThatTheFileLacked`.
