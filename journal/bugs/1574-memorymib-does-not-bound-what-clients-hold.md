# 1574. `memory_mib` does not bound what clients hold

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** Floods on 10,000 connections took a gateway to 2.8 GiB, with a setting of 1,024.
- **Cause:** Connections, the first 96 KiB of each, and 256 unread answers of each were outside the setting.
- **Fix:** Half of the setting is for connections, whose limit follows from it. A quarter is a reserve for small calls,
  which turn to the last quarter when it is empty. A WebSocket that is not read, and a batch of over 32 calls, are
  charged for their answers. Garbage and the kernel's buffers still come on top.
  In one run with a setting of 1,024, a flood of unfinished messages and unread answers on 12,000 connections took the
  process to 1,161 MiB.
- **Cost:** The default is 4,096, which keeps the former capacity. A file that still has 1,024 allows 9,362 connections,
  and 256 MiB for large messages.
- **Test:** `TestClientsHoldNoMoreMemoryThanTheSettingAllows`, which was expected to fail before, and
  `TestTheDefaultMemoryHasRoomForTheDefaultConnections`
