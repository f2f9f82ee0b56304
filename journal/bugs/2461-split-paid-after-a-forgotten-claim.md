# 2461. A split is paid although release 5 has paid its promise

- **State:** open
- **Found by:** the author of [late claims](../late-claims.md); an independent check showed it with a test of the rules
- **Kind:** loss
- **Known issue:** If a chain stays halted from over 7 days before the upgrade until after it, the operator can pay twice for a bundle that an override has lost (G48).
- **How it showed:** An override lost a bound bundle's statement, and its receipt was claimed and paid under release 5. Eight days later release 6
  started, and then the halted chain posted the block with one leg. The report of that split was paid too.
- **Cause:** The state forgets a lost promise after 7 days, so its legs never enter the paid list. The rule takes a block that became final
  under release 6 for one whose promises the list covers.
- **Test:** `TestASplitIsNotPaidAfterAClaimThatRelease5HasForgotten` is expected to fail.
- **Still open:** A cure needs a new field of the state: for each chain, whether it followed a skip whose window had closed when release 6 began.
  A block's number does not tell its age, since slots can have gaps, and an excerpt has no time. The limits on splits without a statement bound the loss.
