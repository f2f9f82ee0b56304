# 1555. Ether that a successor counts as an advance exists twice

- **State:** limit
- **Found by:** an independent check, by reading
- **How it showed:** A chain had paid out a penalty that only lost blocks had awarded, and the escrow still held it until
  the receipt was claimed again.
- **Cause:** The ledger goes back, and the chain does not.
- **Fix:** [The cashbook](../cashbook.md). The members sign the pages, so a team's disk proves as much as the operator's. A
  payout that the team invents is in no page, and its block is left out. Release 5 had the escrow prepay an advance, but only
  on chains without a surety.
- **Older successors:** One that release 5 has made kept any advance on a chain with a surety, and took it from the account's next payments.
  At the start of release 7 the escrow pays those, up to that surety. It has kept the ether of an honest advance. A forged one costs the
  operator at most one surety, once, and had to be forged before this rule existed. To pay within the cap on withdrawals instead was
  rejected: a large forged advance would take each allowance that the operator gives. `TestTheOperatorPaysAnAdvanceUpToItsChainsSurety` failed before.
- **Limit:** Advances beyond the surety stay. An honest one and a forged one left the same disks, and a forged one could take the whole escrow if
  the operator paid it. An operator who trusts the chain can have its surety raised before the upgrade.
- **Test:** `TestAPenaltyThatLostBlocksHavePaidIsPaidOnceAndTakesNoOther`,
  `TestAChainCountsOnlyAsFarAsSomeCashbookHasItsPayouts`
- **Attempt:** [The surety prepaid](../surety-prepays.patch) its chain's advances, and got the repeats back. The ether
  then existed once, as far as the surety went, and a forged payout took nothing from the escrow. But an honest guarantor
  lost each advance that nothing repeats: 30 of 300 wei in a unit test. Four of 100 random histories failed, three with a
  loss and one with a wrong sum. Those histories also showed that a lost deposit out of such an advance stays in the
  vault, as far as it exceeds the supply.
