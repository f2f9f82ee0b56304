# 4245. No backup can be made while the first member is cut off from the network

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Each attempt took that member's old checkpoint, to which no member had the blocks.
- **Cause:** The members were always asked in one order.
- **Fix:** The member that was ready with the record is asked first, and each further attempt begins with the next.
- **Cost:** None.
- **Test:** `TestABackupTakesItsCopiesFromAMemberThatIsReady`.
