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

**A pipeline never signs a call twice.** Renumbering the requests behind a refusal would be kinder, but an attempt that
timed out can still arrive, and then the old signature lands beside the new one. They fail, and the caller decides.

**A fair deadline cannot be told from the genesis alone,** since settlement does not make up lost time. That would catch
a late deadline, but not one so early that the receipt can no longer be claimed. So `keelhaul_network` gives a recent
settlement block, and a client that finds a deadline unfair asks for it again before it says so.
