# 4904. A flood of `eth_blockNumber` takes a core of its gateway

- **State:** open
- **Kind:** attack
- **Known issue:** `eth_blockNumber` and `eth_chainId` are never refused for the rate. So one address that floods a gateway with them costs it about a core, where release 6 spent a third of one (G44).
- **No test:** It is a cost in processor time, which only a benchmark can show.
- **Found by:** an independent check of the fix of bug 277, which has caused it. That was seen on crowded cores, and has no script.
- **Cause:** Such calls are slowed to 1,000 a second for each connection, and an address may have many connections.
- **Fix:** None was tried. A pace for each address would bound it. Bug 277 invited paying twice, and so its fix stays.
