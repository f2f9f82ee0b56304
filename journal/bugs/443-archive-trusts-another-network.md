# 443. `archive` and `replay` believe another network that runs at the same addresses

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 431
- **How it showed:** A network was stopped, and a new one started on its ports. `archive` saved nothing of the first
  one's record, and `replay` called it a lost history.
- **Cause:** Both compared their last block with whatever answered at a member's address.
- **Fix:** They ask only a member whose `/status` has the network's genesis.
- **Cost:** One more request for each member that is asked.
- **Test:** `TestAnArchiveIsNotUpToDateWithADiskThatTheNetworkHasLeftBehind` has this case, and fails without the fix.
  The tester's script passes.
