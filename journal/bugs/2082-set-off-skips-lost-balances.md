# 2082. A successor cut a removed chain's balance by an advance that lost balances should pay

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A user had 2,000 ether on a removed chain whose disk survived, and got 1,000.
- **Cause:** The advance was set off against that balance, and the lost balances were never asked.
- **Fix:** They refund the set-off, until the account has in the ledger what it had on that chain.
- **Cost:** None. Where a payout can have come from either a known or a lost balance, the known one still pays; see bug 1597.
- **Test:** `TestLostBalancesPayForAnAdvanceOnARemovedChain` failed before the fix.
