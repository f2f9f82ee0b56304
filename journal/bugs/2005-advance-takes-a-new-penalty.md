# 2005. A successor's own penalty went back to the escrow

- **State:** limit
- **Found by:** an independent tester
- **How it showed:** The verdict said that 0.042 ether were paid, and the balance was 0.
- **Cause:** Any payment settled an advance, even one that could repeat nothing. The lost verdict was on a leg that landed
  late, so its claim settled nothing.
- **Fix:** [The cashbook](../cashbook.md). A recovery makes no advance, so nothing is taken from a later payment.
- **Older successors:** One that release 5 has made kept any advance on a chain with a surety, and took it from the account's next payments.
  At the start of release 7 the escrow pays those, up to that surety. It has kept the ether of an honest advance. A forged one costs the
  operator at most one surety, once, and had to be forged before this rule existed. To pay within the cap on withdrawals instead was
  rejected: a large forged advance would take each allowance that the operator gives. `TestTheOperatorPaysAnAdvanceUpToItsChainsSurety` failed before.
- **Limit:** Advances beyond the surety stay. An honest one and a forged one left the same disks, and a forged one could take the whole escrow if
  the operator paid it. An operator who trusts the chain can have its surety raised before the upgrade.
- **Test:** `TestAPenaltyThatLostBlocksHavePaidIsPaidOnceAndTakesNoOther`
