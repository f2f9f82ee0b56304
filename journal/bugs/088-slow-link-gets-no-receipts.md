# 88. On a slow but working link, no payment gets its receipt, and a stream hangs

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** At 400 kbit/s, 256 payments were made and all ended in `outcome_unknown`.
- **Cause:** Both clients limited the whole exchange to 2 s.
- **Fix:** They give a node up after 2 s in which less than 1 KiB arrived. A retry also allows for uploading the call at
  32 KiB a second.
  The wait for a dead node reached four minutes, until the fix of bug 208 removed it.
- **Cost:** A call can last over 10 s while its answer arrives. The retry of a large batch waits longer for a dead node:
  2.5 s more for 256 transfers, and two minutes for the largest batch.
- **Test:** `TestASlowLinkIsNotTakenForSilence` and its counterpart in the SDK, which fail without the fix. The tester's
  script now passes.
