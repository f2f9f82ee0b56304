# 1594. A pause of all sequencers until the deadlines breaks decided promises

- **State:** limit
- **Found by:** an independent review of the tests
- **How it showed:** While followers deliver the legs, promises that were decided and unsigned at any pause could break,
  and the judge passed that. 299 did in 150 seeds.
- **Cause:** Their legs had not left, and the chains sealed by their clocks.
- **Fix:** Chains now wait for the log. The judge passes such a break only if the pause outlasts that wait, and counts
  it. One promise broke so in 150 seeds.
- **Cost:** none
- **Test:** `TestAReceiptWhoseLegIsUnsentIsHonoredAfterAShortOutageAndPaidAfterALongOne` and
  `TestAPauseExcusesNoPromiseThatWasStillUndecided`.
- **Limit:** A receipt [leaves at the commit](../receipt-at-the-commit.md), so a promise binds before its chain has the leg. If only
  paused sequencers have that leg until the deadline, nobody can include it. G22 says so, and `waitFor: "delivered"` avoids it.
