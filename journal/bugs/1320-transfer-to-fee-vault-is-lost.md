# 1320. A transfer to the fee vault of a simulated chain was promised and lost

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** 50 ether landed there, and the chain's removal did not mention them.
- **Cause:** The fix of 1131 guarded one of the four addresses that nobody has.
- **Fix:** From `Rules10` on, the book refuses value for all of them. The fee vault of an EVM chain is exempt, since what it
  gets is shared, and so is the zero address on a test network. A removal reports what they hold, as in 1319.
- **Cost:** A plain transfer cannot burn ether at the zero address.
- **Test:** `TestNoPromiseSendsEtherWhereNobodyCanSpendIt`
