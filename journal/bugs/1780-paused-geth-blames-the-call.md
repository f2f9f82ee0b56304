# 1780. While geth was paused, calls were told that their execution took too long

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** They got "execution aborted", and not `unavailable`.
- **Cause:** The fix of 1399 gave that error for every timeout.
- **Fix:** It is given only if geth has named its head meanwhile.
- **Cost:** One more call to geth for a read that takes over a second.
- **Test:** `TestAPausedGethIsNoFaultOfTheCall`
