# 1921. A poll of an EVM chain's logs has no bound in bytes

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** One poll had 15 MB, where 4 MiB is the bound.
- **Cause:** What geth found in a run of small blocks was returned whole. And a block whose logs had been counted
  weighed only by their number, however much data they had.
- **Fix:** The search stops at the bound, also within a block, and logs weigh by their data too.
- **Cost:** The next poll has geth search the rest of that run again.
- **Test:** `TestAPollOfManySmallBlocksIsBoundedInBytes`, which fails without the fix
