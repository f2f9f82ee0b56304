# Subscriptions, and what the clients check

Each subscriber has a cursor, and the gateway fetches pages of promises and verdicts for it from an oracle, so
subscriptions never touch the hot path. The last section records two decisions about the client libraries. These
decisions still hold.

## The problem

Any number of readers, of any speed, want 40,000 promises and as many verdicts a second, starting from any point in the
past. None of those readers may slow down a promise.

## The options

| option | delay | cost |
| --- | --- | --- |
| the leader pushes to gateways | milliseconds | fan-out on the hot path; no history, no verdicts |
| each gateway follows the record, with a buffer | a settlement block | the whole record at each gateway, read or not; a second path for old history |
| **a cursor for each reader, and pages from an oracle** | a settlement block | chosen: no state, and live and resumed are one path |

A page is 128 KiB, and the next page is fetched when the previous one has been written to the reader. A gateway fetches
two pages at a time for all its readers together, so many readers slow each other down and do not slow the promises. The
two client libraries read the same pages over HTTP. One reason is that a browser's WebSocket has no back-pressure. The
other is that a cursor can move between gateways with no gap and no repeat.

## Measurements

Other work kept the machine's load above its 32 cores, so these figures are lower bounds on the performance. The load
was 10,000 requests a second for 20 s. There was one reader of all promises, one reader of all verdicts, 20 readers with
filters and 20 readers that stopped reading. Each of the 199,808 promises and verdicts came exactly once, and the audit
was clean. The time from a receipt to its notification was 0.9 s at the median and 1.8 s at most. The readers' effect on
the p99 was lost in the noise.

**What failed.** At first, a page went through `encoding/json` five times. One cursor then read 28,000 promises a
second, and it fell behind a load of 20,000 a second when it shared the gateway with that load. Now that pages are
written and split by hand, a cursor reads 67,000 a second.

## At full load

These runs are 20 s of steady.json, on one 32-core machine that was shared with other work. All readers used one
gateway, and one additional reader read nothing for 20 s and then resumed. A reader's delay is the time from a
settlement block to the last notification for that block.

| requests a second | fast readers | their delay, median and worst | p99 of receipts |
| --- | --- | --- | --- |
| 40,000 | no reader at all | | 74 ms |
| 40,000 | promises | 1.3 s, 1.7 s | 68 ms |
| 40,000 | promises; verdicts | 1.7 s, 4.5 s; 2.7 s, 6.3 s, and growing | 78 ms |
| 20,000, after the change below | promises; verdicts | 0.6 s, 0.9 s; 0.8 s, 1.4 s | 70 ms |

The stalled reader was disconnected with about 6,700 notifications in its socket, and resumed from there. No reader saw
a promise out of order or a verdict twice. Every request got its receipt, and no promise broke. The readers raised the
p99 of receipts by no more than this machine's noise. But the p50 went from 14 ms to 20 and 24 ms, with up to 1.5 more
cores in use.

So one reader only just kept up with 40,000 a second, and two readers did not. With no load, a cursor read 46,000
promises a second, and half of the oracle's time went on hashing promises one by one. Now that the oracle hashes
promises together, into buffers of the right size, a cursor reads 72,000 a second. Two readers at once went from 43,000
promises and 39,000 verdicts a second to 62,000 and 45,000. Three more runs at 40,000 found the machine with no idle
core (a p99 of 0.2 to 1 s). There the readers fell 3 to 16 s behind, and all receipts were still served.

**Still open:** we have not shown that two unfiltered readers of one gateway keep up with 40,000 a second. Give each
such reader its own gateway, or a filter. Since these runs, readers at one place
[share their fetches](bugs/029-unfiltered-subscribers-fall-behind.md).

## The client libraries

**A pipeline never signs a call twice.** When a request is refused, it would be more convenient to give the requests
behind it new nonces. But an attempt that timed out can still arrive, and then the transaction with the old signature is
included beside the new one. So the requests behind a refusal fail, and the caller decides what to do.

**A client cannot tell from the genesis alone whether a deadline is fair,** because settlement does not make up for lost
time. A check against the genesis would catch a late deadline, but not a deadline so early that the receipt can no
longer be claimed. So `keelhaul_network` returns a recent settlement block. A client that finds a deadline unfair asks
for that block again before it reports the deadline as unfair.
