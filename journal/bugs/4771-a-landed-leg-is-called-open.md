# 4771. While its chain is silent, the plain look-up calls a leg `open` that may have landed

- **State:** fixed
- **Found by:** an independent review
- **How it showed:** By reading. Only `{exact: true}` gave `unknown`.
- **Cause:** The plain form kept to the three words that release 5 had.
- **Fix:** Both forms say `unknown`.
- **Not changed:** The plain form is null if no node knows of a promise, and no chain has the transaction. On a network that has pruned, a hash that
  was never sent and one whose promise broke long ago look the same to every node. An error for both would end the null of every new transaction,
  and either may be paid anew. `{exact: true}` says since when the answer holds.
- **Cost:** A program may meet one more word in `legs`, and must still pay anew only for `missed`.
- **Test:** `TestAPlainLookUpCallsNoLegMissedThatHasLandedOrMay`.
