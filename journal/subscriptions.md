# Subscriptions, and what the clients check

**Problem.** Any number of readers, of any speed, want 40,000 promises and as many verdicts a second, from any point in the
past, and none of them may cost a promise anything.

| option | delay | cost |
| --- | --- | --- |
| the leader pushes to gateways | milliseconds | fan-out on the hot path; no history, no verdicts |
| each gateway follows the record, with a buffer | a settlement block | the whole record at each gateway, read or not; a second path for old history |
| **a cursor for each reader, and pages from an oracle** | a settlement block | chosen: no state, and live and resumed are one path |

A page is 128 KiB, and the next is fetched when the last is written. A gateway fetches two at a time for all its readers
together, so many readers slow each other and not the promises. The two clients read the same pages over HTTP, because a
browser's WebSocket has no back-pressure, and because a cursor moves between gateways with no gap and no repeat.

**Measured**, on a machine that other work kept above its 32 cores, so these are floors. At 10,000 requests a second for
20 s, with one reader of all promises, one of all verdicts, 20 filtered readers and 20 that stopped reading, each of the
199,808 promises and verdicts came once, and the audit was clean. From receipt to notification took 0.9 s at the median
and 1.8 s at most. Readers' effect on p99 was lost in the noise.

**What failed.** At first a page went through `encoding/json` five times. One cursor then read 28,000 promises a second,
and fell behind a load of 20,000 when it shared the gateway. With pages written and split by hand it reads 67,000.

**At full load.** 20 s of steady.json on one 32-core machine that other work shared. All readers used one gateway, and one
more read nothing for 20 s and then resumed. A reader's delay runs from a settlement block to its last notification.

| requests a second | fast readers | their delay, median and worst | p99 of receipts |
| --- | --- | --- | --- |
| 40,000 | no reader at all | | 74 ms |
| 40,000 | promises | 1.3 s, 1.7 s | 68 ms |
| 40,000 | promises; verdicts | 1.7 s, 4.5 s; 2.7 s, 6.3 s, and growing | 78 ms |
| 20,000, after the change below | promises; verdicts | 0.6 s, 0.9 s; 0.8 s, 1.4 s | 70 ms |

The stalled reader was cut off with about 6,700 notifications in its socket, and resumed from there. No reader saw a
promise out of turn or a verdict twice. Every request got its receipt, and none broke. Readers cost the others no p99 that
shows above this machine's noise, but p50 went from 14 ms to 20 and 24, with up to 1.5 more cores in use.

So one reader only just kept up with 40,000, and two did not. With no load a cursor read 46,000 a second, and half of the
oracle's time went on hashing promises one by one. Hashed together, into buffers of the right size, it reads 72,000.
Two at once went from 43,000 promises and 39,000 verdicts to 62,000 and 45,000. Three more runs at 40,000 met a machine
with no idle core (p99 of 0.2 to 1 s), where readers fell 3 to 16 s behind and receipts were still all served.
**Open:** it is not shown that two full readers of one gateway keep up with 40,000. Give each its own, or a filter.

**A pipeline never signs a call twice.** Renumbering the requests behind a refusal would be kinder, but an attempt that
timed out can still arrive, and then the old signature lands beside the new one. They fail, and the caller decides.

**A fair deadline cannot be told from the genesis alone,** since settlement does not make up lost time. That would catch
a late deadline, but not one so early that the receipt can no longer be claimed. So `keelhaul_network` gives a recent
settlement block, and a client that finds a deadline unfair asks for it again before it says so.
