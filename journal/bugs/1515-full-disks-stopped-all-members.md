# 1515. Full disks stopped all members at once, with promises open

- **State:** fixed
- **Found by:** a run on several machines
- **How it showed:** With 8 GiB they stopped after 425 s at full load, and 594,000 promises had no verdict for nine minutes.
- **Cause:** What claims need is never pruned, and nothing looked at the free space.
- **Fix:** Each member tells the chains when its disk is nearly full. While most are, no chain gets promises, so the rest of
  the space finalizes and judges the open ones. `status` names those members.
- **Cost:** 512 MiB of each disk, or an eighth of a small one, take no new promises. Empty blocks still use that up slowly.
- **Test:** `TestAChainTakesNoPromisesWhileMostMembersLackSpace`
