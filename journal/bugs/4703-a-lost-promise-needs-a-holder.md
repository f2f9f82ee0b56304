# 4703. A promise that no disk and no running gateway has is paid only on its holder's claim

- **State:** open
- **Kind:** loss
- **Known issue:** A promise that a successor has lost, or an override after its gateway has stopped, is paid only if its holder claims it. A plain wallet holds no receipt (G33).
- **No test:** The loss is the absence of any claim, and no code is there to call.
- **Found by:** an independent review
- **How it showed:** By reading. It is the rest of [bug 4702](4702-a-wallet-cannot-claim-what-an-override-lost.md).
- **Cause:** A gateway keeps its last receipts only in memory, and a recovery stops every node.
- **Fix:** None was tried. A gateway could write them down once the leader has been silent for a second, and `recover` could carry that file. That would not cover a power
  cut that takes the gateway too, nor the older promises that a recovery from a backup loses. For those, each receipt would have to be on the gateway's disk, and stay until the next backup.
