# 4401. A top-up by the replaced operator's key sends the operator's whole surety back to that key

- **State:** fixed
- **Found by:** an independent check of the fix of bug 4264, which had caused it
- **How it showed:** The operator paid 5 ether of surety and replaced its key. The old key added 0.001, and got 5.001 when the chain left.
- **Cause:** The last deposit decided whose the whole amount was.
- **Fix:** The surety goes to the present operator if its payer was the operator at any of that chain's deposits.
- **Cost:** What a former operator adds to such a surety goes to the present one too.
- **Test:** `TestATopUpByAReplacedKeyDoesNotWinItTheOperatorsSurety`
