# Reviews of the judges and guarantees that changed

## Release 4

An independent review compared each changed fault test and judge with that of release 3 (862be762). It replayed no seed.

| Change | Is the new one as strict? |
| --- | --- |
| `playAllPaused` | Stricter, but **not back at release 2** (99dacbb5), which allowed no break. While followers deliver, it excuses just the promises of bug 18. |
| `wasSplit`, and the splits in `twin_test.go` | Stricter, but **not back at release 2**, which had no such excuse. It allows no more than G28's limit. |
| Overload, in the model | The [six bounds](../budget.md#the-six-bounds) have release 2's numbers. Its 10 s runs, 3,000 addresses, 99% from a flood's start and cold start at 250 ms were still missing. They are back, and pass. Unlike in release 2, the bounds on waiting lapse when a cut is renewed, every 30 s. A new test bounds that. |
| Overload, end to end | Stricter: it also runs without the race detector. |
| The load generator's nonces | **An easier workload**, changed after bug 930. The old one did cause its own refusals. But shares served after refusals cannot be compared with earlier ones. |
| `pruned` for a leaving chain | Yes. Only requests that could get `unknown_chain` may get it. No judge checks that a paid request never gets `unknown_chain`; unit tests do. |
| `unsupported` for the vault | Yes. An announced deposit may get it only briefly, and must get its promise. |
| `--misplace-ether` in the runbook | Yes. The sums are judged as before. It does not check that the stop was called for. |
| Rebuilds of twins | New. Its one excuse is a block that the node never sealed and that was pruned. That rebuild could hide a different block. |
| The rolling upgrade | Yes, from release 3. No test upgrades release 2 any more, and a third fewer seeds begin at release 1 or 2. |
| The paused follower's socket | Stricter. |
| The checker's accounts, signers and ends of nodes | Yes, or stricter. Only a scripted restart's clean exit, and a removed chain's accounts, are left out. |
| The checker's schedule `changes` | New. The bench's gaps have the same limit. Its G30 leaves out early spends, and its outage excuses by whole seconds. |
| `forgetUnseenEnd` | **Looser**, and rightly. It applies only after the loss of most disks, to entries that no survivor has and whose promises nobody signed. |
| The simulation's cache of signatures | Yes. It remembers only a valid key, message and signature together. |
| `TestABurstOfRequestsTakesTurns` | Yes. It counts connections, which is what a gateway limits. |
| The SDK's split tests | Yes. Every assertion is kept. |

### Guarantees

- **Weaker.** G16: in slight overload, and for 0.7 s in every 30 of a flood, a light client waits 300 ms or more, not 100.
  G28: a node that is left alone seals up to 25 s late, not 15. G30 admits `chain_lagging` on a busy host, which was true before.
  G50: beyond 256 waiting payouts, only whole balances join. G54: a look-up may be `unavailable` where it was wrong.
  G57: a full gateway may turn a newcomer away. G10 and G16 count from acceptance, which a gateway now puts off in its first second.
- **Stronger.** G16: refusals begin within a second. G28: a split breaks nothing for 25 s. G46: no paid request gets `unknown_chain`.
  G50 and G51: ether is conserved when chains join or leave, and in a successor. G52: sureties are required. G54: no stage goes back.
  G57: every started call is answered. None was removed.

### The fixes, on real processes

The network had TLS, an API key and two chains with standbys, on a crowded host. All of its 34,556 promises were honored.

| Fault | Result |
| --- | --- |
| A gateway killed or paused while either client shared a WebSocket | With a gateway to go to, every request got its receipt, in the order of its nonces. Go left no WebSocket open. It showed bugs [1260](../bugs/1260-silent-gateway-keeps-node-alive.md) and [1261](../bugs/1261-shared-websocket-is-dialed-once.md). |
| All sequencers paused, five times | 8,640 receipts and no refusal, so the one [`nonce_too_high`](../waiting-batches.md#measured) stays unexplained. |
| Settlement paused for 45 s | Both twins stopped sealing, went on after 30 s, and neither rebuilt. |
| Both twins killed while settlement was paused | The same kinds of refusal as in release 3. |
| The leader paused, or killed beside a paused follower, three times each | 7,032 receipts, as many promises, and no refusal. |
| A gateway started with no leader | Its first read took 1.03 s, and the next 15 ms. |

By reading, a chain with a standby seals only four blocks for each round of finality while over 256 payouts wait. With slots of
200 ms, a full queue could bring its legs near their deadlines. A burst of 6,000 payouts delayed no seal, but only 348 were confirmed,
so that is untested.

It tried no browser, no EVM chain and no public limits.

### The last changes

A second independent review read what was changed after the first, or by it. It ran the fixes' Go tests, and replayed no seed.
[The list of promises](check-of-changes.md) names each of G1 to G57. The record tests G5 least, since no fault drops unsynced writes.

| Change of a judge | Is the new one as strict? |
| --- | --- |
| `changes` takes the bench's gaps | Yes. The old rule measured its own waiting clients. The limit is the same, and G17 still bounds their gaps. |
| Its G30 leaves out early spends | Yes, for every request that G30 covers. But it counts only the checker's requests, and not the bench's. |
| `unknown_chain` for a read | Yes. It is still an error unless the chain is listed as removed within 10 s. |
| The replay from an archive | Stricter: it begins at the genesis. |
| The simulation's vault | Stricter. An unannounced deposit has one right refusal, and an announced one must get its promise. |

| Fix | Verdict |
| --- | --- |
| 1160 | Right. `nonce_too_low` is still passed on only once the chain has answered, and the waits are bounded. |
| 1161 | Right. Only a record that fails its own check becomes a hole. |
| 1180 | Right. A gateway that hears no leader within its first second refuses as before. |
| 1240 | Right, by reading. The saver shares only a generation that never changes, and no checkpoint that release 3 may read has the field. |
| 1250, 1252 | Right. geth keeps every block's state, and the last check has no allowance for payouts. |
| 1251 | Right. It changes the plan's losses, and not the inheritance. |
| 1260, 1261 | Right. A socket is replaced only once it has closed, and each is closed with its last user. |
| 1262 | Right. |

## Release 3

An independent review read each fault test that was changed after a failure. It asked whether the old test was wrong by the
guarantees of release 2 (99dacbb5), and whether the new one is as strict. It replayed no seed, and ran no network.

| Change | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- |
| `wasCutWhileIdle` | Yes. No server can tell an idle client of its power cut. | Yes. Only that reset is passed over, and a payment's wait still counts. |
| `narrow` | Yes. It called a link healed that was still slow. | Yes. The fault lasts longer only by what its links had queued. |
| `hitMajority` | Yes. G17 owes nothing with two of three down. | Yes. As before, it also excuses two of five if the story ends with three. |
| `endsAsRemoved` | Yes. A removed chain's node must not start. | Yes. It takes one error, of that chain's nodes only. |
| `wasSplit` | In part. G28 covered the loss of one node, but the misses were those of bug 807, and the partition ended before their deadline. | **No.** The failing seed passes by the excuse, which is now a limit of G28. The judge allows more than that limit. |
| `playAllPaused` | It asked for more than G19, but release 2 passed it. | **No**, while followers share the work. Bug 18 has grown, and the excuse is wider still. |
| The bench's timeouts | Yes. It blamed gateways for its own lag. | Yes. Latency is taken at arrival, and an answer after 10 s is still none. |
| Overload, end to end | Yes. Its flood did not overload a fast machine. | Stricter without the race detector, and **weaker** with it. |
| Overload, in the model | No. Its bounds were tighter than G16, and release 2 met them. | **No.** [Six bounds](../standing-queue.md#what-is-left) were loosened for the new queue. The checks of 80% and of the time after a flood are new. |
| The heap's collections | Probably. The failure was not reproduced. | Yes. The limits are the same, but the pacing of concurrent collections is no longer covered. |

[Bug 1103](../bugs/1103-three-judges-allow-too-much.md) says how to tighten three of these.

### Two fixes

The fix of [bug 980](../bugs/980-full-disk-keeps-early-permits.md) is safe, since the failed write is never reported as synced.
It is a wait, and nothing confirms that the followers have forgotten their permits. A leader whose checkpoint fails first still
stops at once. What is left is [bug 225](../bugs/225-two-restarts-break-promises.md).

The empty surety is right for a chain that is added under release 3. Two other ways lead around it
([bug 1101](../bugs/1101-chain-escapes-its-surety.md)).

### Guarantees that became weaker

- **G7:** A deposit's transfer has no floor for its penalty.
- **G16:** A flood's first refusals may take 2 to 3.5 s, where a gateway needed about a second to tell overload. A light client's
  wait, which was only bug 26, is now also a limit. The rest of G16 is stronger.
- **G28:** A split of over 15 s breaks promises, which was part of bug 807. A node that is left alone seals up to 15 s late.
- **G42:** An archive oracle's disk and memory grow, and payouts add accounts beyond `max_accounts`.
- **G46:** A resend of a payment on a removed chain gets `unknown_chain` after 70 s, where it got `nonce_too_low`.

The words of G19 are the same, but bug 18 lasts one hop longer while followers deliver. No guarantee was removed.
