# 41. A watcher gains up to 192 ether of large penalties, and 1,500 of ordinary ones, from an outage that it can see

- **State:** open
- **Found by:** reading the journal and the documents
- **Kind:** attack
- **Known issue:** Whoever notices an outage before the leader does can collect penalties (G14).
- **How it showed:** The documents listed it. The amounts are within the bounds of G14 and of
  [security.md](../../docs/security.md#what-a-user-can-gain).
- **Cause:** The leader learns of an outage only when a chain has been silent, or its block has not become final, for
  some time. It sells promises until then.
- **Fix:** None can remove the gain, and one attempt to narrow it failed.
  - *The proof.* Take two runs with the same requests. In one the chain's messages are late by 50 ms, and in the other
    the chain has just frozen, which the watcher knows. For those 50 ms the leader sees the same in both. In the first
    run it must make promises within milliseconds (B2), so it makes them in the second too. They break, and a broken
    promise must be paid whoever holds it (B9).
  - *The attempt.* The leader could ask first: we made it ping the chains with each entry, and decide only once every
    healthy chain had answered. A chain that froze before the request would then sell no large penalty. But entries are
    decided in order, so one slow chain held up the receipts of all others, against G26, which is bug 226 again.
    `TestASlowChainDelaysOnlyTheReceiptsThatNameIt` and `TestALeaderThatIsCutFromAChainDelaysNoReceiptOfAnother` failed.
    It would also have left the larger gain, from a chain that answers but is cut off from settlement: whether that
    outage will outlast the deadline shows only 30 s after the promise.
  - Only the bound can change: `chainExposureBps`, `silence_limit` and `finality_limit` lower it, and refuse more honest
    requests. [Selling one largest penalty at once](../one-large-penalty-at-once.patch), and not 25, was tried too. The watcher
    still gained, and three tests of what honest users can buy failed.
- **Cost:** none
- **Test:** `TestAWatcherGainsNothingFromAnOutageThatItSeesFirst` is expected to fail.
- **What remains:** Someone who notices a chain's outage before the leader does can buy promises that will break, and
  collect their penalties from the operator, up to that chain's budget.
