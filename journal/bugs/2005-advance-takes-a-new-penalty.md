# 2005. A successor's own penalty went back to the escrow

- **State:** partly fixed
- **Found by:** an independent tester
- **Kind:** loss
- **Known issue:** On a chain with a surety, a successor's advance takes the account's next penalties (G51).
- **How it showed:** The verdict said that 0.042 ether were paid, and the balance was 0.
- **Cause:** Any payment settled an advance, even one that could repeat nothing. The lost verdict was on a leg that landed
  late, so its claim settled nothing.
- **Fix:** A prepaid advance is settled only by a predecessor's penalty or, until `claimsUntil`, by a withdrawal
  (bug 2081). An advance on a chain with a surety is not prepaid, and still takes any payment; see bug 1555.
- **Cost:** The operator bears an advance that nothing repeats.
- **Test:** `TestAPrepaidAdvanceTakesNoPenaltyOfTheSuccessorsOwn` failed before the fix.
- **Still open:** A chain with a surety. Letting the surety prepay spared the new penalty, but moved the loss to the
  guarantor; see bug 1555.
