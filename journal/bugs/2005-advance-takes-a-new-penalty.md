# 2005. A successor's own penalty went back to the escrow

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The verdict said that 0.042 ether were paid, and the balance was 0.
- **Cause:** Any payment settled an advance, even one that could repeat nothing. The lost verdict was on a leg that landed
  late, so its claim settled nothing.
- **Fix:** [The cashbook](../cashbook.md). A recovery makes no advance, so nothing is taken from a later payment.
- **Cost:** None. A successor that release 5 has made keeps its advances, and their rules.
- **Test:** `TestAPenaltyThatLostBlocksHavePaidIsPaidOnceAndTakesNoOther`
