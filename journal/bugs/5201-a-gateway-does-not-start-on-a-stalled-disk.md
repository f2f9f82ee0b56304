# 5201. A gateway that starts on a stalled disk answers nobody

- **State:** fixed
- **Found by:** an independent check of the fix of [bug 4703](4703-a-lost-promise-needs-a-holder.md)
- **How it showed:** With its file system frozen, a new gateway process took connections and answered none until the thaw. Release 6 served at once.
- **Cause:** The gateway created its first volume of receipts before it served.
- **Fix:** The writer creates it, and the start waits for that for at most a second. Receipts wait in memory meanwhile, as in any stall.
- **Cost:** None.
- **Test:** `TestAGatewayStartsOnAStalledDiskAndWritesOnceThatHeals`
