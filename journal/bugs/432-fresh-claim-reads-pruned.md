# 432. Just after a claim, a node that is a moment behind calls the promise `pruned`

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A hidden promise had a sequence number older than the retained record. For up to 45 ms after its
  claim was confirmed, other nodes answered `keelhaul_getVerdict` with `pruned`.
- **Cause:** `pruned` counted as an answer that cannot change, and so needed no proof that the node is current.
- **Fix:** `keelhaul_getVerdict` gives `pruned` only with that proof.
- **Cost:** That answer takes one exchange between the members, and is `unavailable` while settlement has no majority.
- **Test:** `TestAVerdictIsCalledPrunedOnlyWithAProof`, which fails without the fix.
