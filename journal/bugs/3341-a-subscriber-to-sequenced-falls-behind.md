# 3341. A subscriber to `sequenced` got only about 25,000 promises a second

- **State:** open
- **Found by:** [a long run on separate machines](../runs/machines-of-release-6.md#the-first-try-at-the-hour)
- **Kind:** slow or stopped
- **Known issue:** One subscriber to `sequenced` got 23,000 to 27,000 promises a second from a busy gateway. If its filter passes more, it falls behind, and gets `pruned` after a few minutes.
- **No test:** It is a rate, which depends on the machines.
- **How it showed:** At 100,000 requests a second, `keelhaul sequenced --chain ferrow` had about 38,000 a second to read. It ended with `pruned` about every three minutes. A reader of 15,000 a second kept up.
- **Cause:** Not established. The gateway had idle cores. A quarter of its time went into encoding events, and a reader that is behind also has the gateway fetch the promises and build their receipts again.
- **Fix:** None. Use a subscription for each chain, at different gateways.
