# 5202. A gateway does not end while its disk is stalled

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** After SIGTERM, a gateway whose disk is stalled ends only once the disk answers. It then saves the receipts that were waiting. Send its clients to another gateway meanwhile.
- **Found by:** an independent check of the fix of [bug 4703](4703-a-lost-promise-needs-a-holder.md)
- **How it showed:** With its file system frozen, a gateway had not ended 10 s after SIGTERM, and ended at the thaw. Release 6 wrote no receipts, and ended at once.
- **Cause:** The stop waits for the writer of receipts, whose thread is in a write.
- **Why it is open:** A bound on that wait would not help: Linux ends no process, even on SIGKILL, while a thread is in a write to a frozen file system. The process would end
  at the same moment, but without its waiting receipts. A writer in a process of its own would help, and was not tried.
- **Test:** `TestAGatewayStopsOnAStalledDisk` is expected to fail.
