# 2804. A restart puts off a payout that early results have seen

- **State:** fixed
- **Found by:** an independent check, which compared every early result with the final one
- **How it showed:** A lone node of an EVM chain was killed just before the seal of block 26, and was back a second later. Block 26 then lacked its two payouts, and 14 results of
  block 27, whose legs had read the payee's balance or what followed from it, were wrong. No leg had missed. A second run had 19 wrong results.
- **Cause:** A result may rest on the payouts of the open block before it, once those are booked. A node that starts has booked nothing until it holds the newest
  page. A lone one sealed its overdue block at the first status, and put the payouts off.
- **Fix:** A node with an EVM waits for the page, as one with a standby does.
- **Cost:** If no member supplies the page, the seal is up to 5 s late, once. The payout is then put off as before, which the manual names among the ways that a result can change.
- **Test:** `TestALoneNodeWithAnEVMWaitsForAPage`.
