# 4090. `keelhaul up --evm` makes no EVM chain for a reader of the README

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The guide's first command resumed the README's network with no word of the flag, and a deployment got
  `unsupported`.
- **Cause:** The check for other rules compared the genesis's hash before and after the flag, and that hash is computed only once.
- **Fix:** `up` refuses `--evm` for a chain of the directory that runs no contracts.
- **Cost:** None.
- **Test:** `TestAnOldNetworkIsNotResumedForAnEVMChainThatItLacks`.
