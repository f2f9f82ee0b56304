# 1308. A successor never paid undone promises that only an archive had

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A final payment was undone. Its verdict was `pruned`, and its claim got `claim_expired`.
- **Cause:** The archive closed the promise's window, but its older blocks were not searched for undone promises. Those
  between a backup and a pruned record were refused too.
- **Fix:** Archived blocks are searched as stored ones are. An undone promise that no block has is paid on a claim, whatever
  its window, if the ledger shows that no lost block can have paid it.
- **Cost:** None.
- **Test:** `TestUndonePromisesThatOnlyAnArchiveHasArePaidUnasked`,
  `TestAnUndonePromiseThatNoSurvivingBlockHasIsPaidOnceOnAClaim`
- **Limit:** See bug 1503 for the claims that are still refused.
