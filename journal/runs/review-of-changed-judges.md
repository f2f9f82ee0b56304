# A review of the judges and guarantees that release 3 changed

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

## Two fixes

The fix of [bug 980](../bugs/980-full-disk-keeps-early-permits.md) is safe, since the failed write is never reported as synced.
It is a wait, and nothing confirms that the followers have forgotten their permits. A leader whose checkpoint fails first still
stops at once. What is left is [bug 225](../bugs/225-two-restarts-break-promises.md).

The empty surety is right for a chain that is added under release 3. Two other ways lead around it
([bug 1101](../bugs/1101-chain-escapes-its-surety.md)).

## Guarantees that became weaker

- **G7:** A deposit's transfer has no floor for its penalty.
- **G16:** A flood's first refusals may take 2 to 3.5 s, where a gateway needed about a second to tell overload. A light client's
  wait, which was only bug 26, is now also a limit. The rest of G16 is stronger.
- **G28:** A split of over 15 s breaks promises, which was part of bug 807. A node that is left alone seals up to 15 s late.
- **G42:** An archive oracle's disk and memory grow, and payouts add accounts beyond `max_accounts`.
- **G46:** A resend of a payment on a removed chain gets `unknown_chain` after 70 s, where it got `nonce_too_low`.

The words of G19 are the same, but bug 18 lasts one hop longer while followers deliver. No guarantee was removed.
