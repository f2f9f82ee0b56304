# 1393. A removed standby that still ran kept its chain from becoming final

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The members went on reading the standby's feed, which had no more blocks, and every open promise broke.
- **Cause:** Only the serving end of a transfer closed it at a revocation.
- **Fix:** The fetching end does so too.
- **Test:** `TestATransferFromANodeEndsWhenThatIsRemoved`
