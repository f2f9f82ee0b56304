# 2165. An old machine of release 4 stops its successor

- **State:** partly fixed
- **Found by:** an independent check
- **Kind:** slow or stopped
- **Known issue:** A replaced machine must stay off. If it runs release 4, it stops its successor until `finish-upgrade`
  (G31).
- **How it showed:** A machine was replaced under release 4, and booted after the upgrade, against the runbook. Its
  successor exited again and again, so one more loss stopped the network (G17).
- **Cause:** The fix of bug 1507 lets a process of release 4 take a name unchecked, so that a node can go back.
- **Fix:** From `finish-upgrade` on, replicas ignore such a process. Before that, it looks like a node that has gone
  back.
- **Cost:** None.
- **Test:** `TestAnOldMachineOfRelease4DoesNotStopItsSuccessor`, which fails without the fix. Its case before
  `finish-upgrade` is expected to fail.
