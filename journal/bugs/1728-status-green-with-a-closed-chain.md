# 1728. `status` was green while an interrupted `remove-chain` kept a chain's ether frozen

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It said that every chain gets promises, while users could neither spend nor pay out.
- **Cause:** It had no case for a chain that is closed and has not left.
- **Fix:** It names that chain, and the command to repeat.
- **Test:** `TestAChainWhoseRemovalWasInterruptedIsAProblem`
