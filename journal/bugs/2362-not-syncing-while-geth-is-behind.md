# 2362. `eth_syncing` was false while reads were refused

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** While an emptied geth was fed its chain again, every balance was `unavailable`.
- **Cause:** The method asked only the state machine.
- **Fix:** It also asks geth for its head, and counts a repair of the history, and a twin that may be ahead.
- **Test:** `TestAnEVMChainIsSyncingUntilItsGethHasEveryShownBlock` and `TestAChainIsSyncingWhileItRefusesReadsForBeingBehind`.
