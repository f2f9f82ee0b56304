# 3180. A flood of requests of 600 to 1,000 bytes undoes the cut of the budget

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** In the gateway's model, a light client waited 1.2 s beside a flood of requests of 900 bytes (G16).
- **Cause:** A gateway counts such a request as one unit, and the leader's total counts its bytes, which make nearly two. So every
  gateway thought that it had too little of the leader, and eased its cut without end. The model's leader counted units too.
- **Fix:** A gateway has too little only if that holds for its bytes as well, and if its budget is too small for an equal share.
- **Cost:** None that we measured.
- **Test:** `TestAFloodIsHeldWhateverTheSizeOfItsRequests`, which fails without the fix. The model's leader now counts bytes.
