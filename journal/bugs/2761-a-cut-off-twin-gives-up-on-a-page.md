# 2761. A twin that is cut off from settlement gives up on a page, and seals another block

- **State:** fixed
- **Found by:** the simulation of whole nodes, in 1 of 400 seeds
- **How it showed:** A chain's node heard of a payout between two cuts from settlement, but did not get its page. After 5 s it sealed
  the block without the payout, and later had to rebuild (G28).
- **Cause:** The wait for a page is short so that it breaks no promise. But it also ran out while the node could make nothing final.
- **Fix:** The wait starts anew while the node hears neither settlement's leader nor a follower.
- **Test:** `TestATwinThatIsCutOffFromSettlementWaitsOnForAPage`. The older test of that wait now has settlement's statuses coming.
