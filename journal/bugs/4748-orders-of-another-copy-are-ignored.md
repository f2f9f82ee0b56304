# 4748. A successor ignores the orders that another copy of the operator's directory has noted

- **State:** fixed
- **Found by:** an independent check, on real processes, before any release had the fault
- **How it showed:** After `set-operator` from a second copy, which was among the sources, the successor had the replaced key. By reading, any source could also end a pause, even another team's disk.
- **Cause:** The fix of bug 4736 took only the pauses, and from anybody.
- **Fix:** A copy that shares the operator's certificate key or authority key gives its later orders, signers and resumptions. Any other source can only pause a chain, or
  show that the record went further, and the plan names it if it has orders.
- **Cost:** None.
- **Test:** `TestASuccessorTakesOrdersOnlyFromACopyThatHasTheOperatorsKey`.
