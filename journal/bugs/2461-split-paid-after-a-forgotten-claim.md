# 2461. A split is paid although release 5 has paid its promise

- **State:** fixed
- **Found by:** the author of [late claims](../late-claims.md); an independent check showed it with a test of the rules
- **How it showed:** An override lost a bound bundle's statement, and its receipt was claimed and paid under release 5. Eight days later release 6
  started, and then the halted chain posted the block with one leg. The report of that split was paid too.
- **Cause:** The state forgets a lost promise after 7 days, so its legs never enter the paid list. The rule takes a block that became final
  under release 6 for one whose promises the list covers.
- **Test:** `TestASplitIsNotPaidAfterAClaimThatRelease5HasForgotten`.
- **Fix:** When release 6 starts, the state notes the last block that each chain could have been promised, if no statement has named
  it since an override, or the first is within the look-back. A split in those blocks is paid only by its receipt.
- **Cost:** A number for each chain in the checkpoint. Such a split stays as it was under release 5.
