# 4815. Each cut from settlement starts a twin's wait for a page anew

- **State:** fixed
- **Found by:** [an independent review](../runs/review-of-the-tests-of-scale-and-features.md), by reading
- **How it showed:** In a unit test, a node with a twin lacked a page of the cashbook, and lost settlement for a second after every 2.5 s. It sealed nothing.
- **Cause:** A cut was not to count toward the wait of 5 s, but it set that back to zero.
- **Fix:** The node adds up the time for which it has waited while it heard settlement.
- **Cost:** none
- **Test:** `TestNoCutFromSettlementStartsTheWaitForAPageAnew`
