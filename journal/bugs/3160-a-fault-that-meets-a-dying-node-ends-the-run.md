# 3160. A fault that begins or ends just as its node dies ends the bench's run

- **State:** fixed
- **Found by:** an independent check of the write path
- **How it showed:** Two runs in which `fsync` ended within 30 ms of a power cut stopped with `connection reset by peer`, and had no audit.
  The manual says that faults may overlap.
- **Cause:** The local network took only a refused connection for a node that is down.
- **Fix:** It now also takes one that is reset or closed for that. As for any node that is down, the faults in force are posted again later.
- **Cost:** None.
- **Test:** `TestAFaultThatMeetsADyingNodeIsPostedLater`.
