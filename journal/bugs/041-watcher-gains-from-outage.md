# 41. A watcher gains up to 192 ether of large penalties, and 1,500 of ordinary ones, from an outage that it can see

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it. The amounts are within the bounds of G14 and of
  [security.md](../../docs/security.md#what-a-user-can-gain).
- **Cause:** The leader learns of an outage only when a chain has been silent, or its block has not become final, for
  some time. It sells promises until then.
- **Fix:** None can remove the gain. In its first moments an outage looks like an ordinary delay, the promise must be
  made within milliseconds, and a broken one must be paid whoever holds it (G1). Only the bound can change:
  `chainExposureBps`, `silence_limit` and `finality_limit` lower it, and refuse more honest requests.
- **Cost:** none
- **Test:** `TestAWatcherGainsNothingFromAnOutageThatItSeesFirst` is expected to fail.
- **Known issue:** Someone who notices a chain's outage before the leader does can buy promises that will break, and
  collect their penalties from the operator, up to that chain's budget.
