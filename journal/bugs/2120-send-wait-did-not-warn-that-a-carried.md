# 2120. `send --wait` did not warn that a carried leg may still land

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** A successor judged the promise while the command waited. The command called the leg missed, and
  gave no warning.
- **Cause:** The fix of bug 1961 left out `send`, which took its receipt for one of the network that answered.
- **Fix:** `send` asks whose receipt it is, as `verdict` and `claim` do.
- **Cost:** One more call after a broken promise.
- **Test:** `TestASendThatWaitsThroughARecoveryWarnsThatTheLegsMayLand`, which failed before the fix.
