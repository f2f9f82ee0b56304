# 1517. Anyone with ether can fill the account tables

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** attack
- **Known issue:** Whoever fills the account tables makes new addresses pay 100 base fees or more (G15).
- **How it showed:** Transfers between new accounts reach `max_accounts` in 42 minutes, and every new address was then
  refused until the operator raised it. Bug 1564 is the same.
- **Cause:** A row costs only the base fee, and is never removed.
- **Fix:** From release 5 on, a quarter more rows are for sale, at a gas price that starts at 100 base fees and doubles
  15 times. The refusal names that price. The first doubling costs an attacker over 80 ether. Rows within the limit keep
  their price: `eth_gasPrice` names no account, so a price for them would either raise every wallet's fee for good, or
  refuse new users sooner than today. A wallet that pays the suggested fee is therefore still refused at the limit. Rows
  on disk were not tried.
- **Cost:** An optional field in the log, and up to a quarter more rows.
- **Test:** `TestFullTablesSellFurtherAccountsAtARisingPrice`, which fails without the fix.
  `TestFullTablesTakeANewAccountAtTheSuggestedPrice` is
  expected to fail.
