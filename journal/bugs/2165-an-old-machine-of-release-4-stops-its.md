# 2165. An old machine of release 4 stops its successor

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A machine was replaced under release 4, and booted after the upgrade, against the runbook. Its
  successor exited again and again, so one more loss stopped the network (G17).
- **Cause:** The fix of bug 1507 let a process of release 4 take a name unchecked, so that a node could go back.
- **Fix:** That exception is gone. Every process must name the holder that it succeeds, and a node of release 6 does not
  talk to one of release 4.
- **Cost:** None.
- **Test:** `TestAnOldMachineThatNamesNoHolderDoesNotStopItsSuccessor`, which fails without the fix.
