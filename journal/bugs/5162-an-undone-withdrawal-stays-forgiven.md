# 5162. A successor undid a withdrawal of release 6, and kept its forgiveness

- **State:** fixed
- **Found by:** an independent check of the fix of [bug 5000](5000-own-ether-withdraws-others-payouts.md)
- **How it showed:** Under release 6, an address withdrew 5 of a chain's own ether. After `finish-upgrade`, a successor undid that. The address, which had never had a payout, could then redeem 5 ether of another's.
- **Cause:** The withdrawal left the address's sum, and the adjustment that had forgiven it stayed.
- **Fix:** A successor lowers that adjustment by the undone withdrawals and deposits from before release 7, and returns as much to the supply of [the shares](5155-payouts-of-release-6-were-redeemed-twice.md).
- **Cost:** One more number in such a chain's book: the last block with such a withdrawal or deposit.
- **Test:** `TestASuccessorRevokesTheForgivenessOfWhatItUndoes` fails without the fix. `TestASuccessorKeepsTheForgivenessOfWhatSurvives` shows its bound.
