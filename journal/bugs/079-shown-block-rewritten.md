# 79. A chain on an empty or old disk seals a different block under a number that it has already shown

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A chain that was cut off sealed and showed a block without a leg. On an empty disk it sealed that
  block again, with the leg.
- **Cause:** A block was shown as soon as one disk had it.
- **Fix:** A block is shown only once settlement has accepted that very block, as the hash in the settlement status
  proves. A chain that finds another block accepted rebuilds. Letting the sequencers remember the seals was turned down:
  they hear nothing from a chain that is cut off, and forget at a restart.
- **Cost:** `latest` and receipts appear one round trip to settlement later, with the status polled every 100 ms. They
  stand still while a chain cannot reach settlement, and after one slot a transaction in a withheld block gets
  `unavailable` instead of null. The settlement status has a new field.
- **Test:** `TestABlockIsShownOnlyOnceSettlementHasAcceptedThatBlock`, which fails without the fix. The tester's script
  no longer fits, because the cut-off chain now withholds the block. An adapted one compares the block from the first
  time that it is shown. It fails on the old code, and passes now. `TestALagBreaksABundleAndItIsPaidOnce` demanded this
  bug: it read a block from a chain that neither settlement nor the sequencers could hear in time. It now waits for the
  seal at `/status`, and makes the same checks of both blocks once settlement is back.
  `TestAWatcherGainsLittleWhenBlocksDoNotReachSettlement` takes the last sealed block from `/status` too.
