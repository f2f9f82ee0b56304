# 35. Account tables grow without bound, until the sequencers run out of memory

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** At 10,000 transfers a second between new addresses, the tables grew by 4.6 GB an hour, against G42.
- **Cause:** Nothing limited the rows. A row cannot be removed, because it holds a nonce and a balance.
- **Fix:** Once all chains together have `tuning.max_accounts` rows, 50 million by default, the leader marks its
  entries, and the book refuses with `account_limit` whatever would add a row. Known accounts and repeats are served as
  before. The chains execute only promised legs, so the bound holds for them too.
- **Cost:** New addresses are refused at the bound, until the operator raises it. A new field of the log's entries, a
  new reason for a refusal, and a new setting.
- **Test:** `TestFullAccountTablesRefuseOnlyWhatWouldAddAnAccount`, which fails without the rule, and
  `TestAnEntrySaysWhenTheAccountTablesAreFull`.
