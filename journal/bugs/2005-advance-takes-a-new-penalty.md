# 2005. A successor's own penalty went back to the escrow

- **State:** limit
- **Found by:** an independent tester
- **How it showed:** The verdict said that 0.042 ether were paid, and the balance was 0.
- **Cause:** Any payment settled an advance, even one that could repeat nothing. The lost verdict was on a leg that landed
  late, so its claim settled nothing.
- **Fix:** [The cashbook](../cashbook.md). A recovery makes no advance, so nothing is taken from a later payment.
- **Limit:** A successor that release 5 has made keeps any advance on a chain with a surety, which the account's next payments
  settle. An honest one and a forged one left the same disks, and a forged one could take the whole escrow if the operator
  paid it.
- **Test:** `TestAPenaltyThatLostBlocksHavePaidIsPaidOnceAndTakesNoOther`
