# Batching, and what held up the leader's loop

All figures are from 30 s at 40,000 a second on eleven virtual machines (round trips of 1.2 ms when idle and 3 to 7 ms
on the loaded links), one run each, unless they say otherwise.

## A window of two was the wrong batching

**Problem.** Gateways kept two frames in flight and the leader two entries, which batches by load with no timer. But the
two bunch together, so a request waited most of a round trip at each stage: 4.9 ms in the gateway, of a median of 12.6.

**Choice.** Send at once when nothing is in flight. Otherwise send when 1 ms (gateway) or 0.7 ms (leader) has passed,
with up to 16 in flight. There is still no timer: under load the next request looks at the clock. The leader also stops
sending a message only to announce a commit, which halves what followers receive. The median fell to 9.2 ms.

Senders are recovered in those same turns, which fills the [lanes](lanes.md). Our first version gave a core at least 32
signatures. That suits lanes, but on a processor without them a turn ran on one core and the stage took 7 ms. It now
splits by passes, and takes 2 ms there.

## Housekeeping came in lumps

**Problem.** The p99 stayed near 100 ms, with replication's at 55. We suspected garbage collection, and it was 3 to 5 ms.
A trace showed the loop running 10 to 15 ms at a time, for a tenth of every second.

**Cause.** Each view makes 52,000 legs final. We had spread their closing at eight steps a request, thinking a step cost
0.5 µs. It costs 3, so the loop was saturated until they were done.

**Choice.** 1.5 steps for each leg that is asked for. The median fell to 7.0 ms, and the p99 of most two-second windows
from 60–110 ms to 9–19. Some windows still had stalls of a second; those were packets dropped by the one load machine's
network interface.

## The book waits for memory

The loop was 70% busy at 40,000 a second on the shared machine, and a restart replayed only twice as fast as real time.
Most of it is cache misses in tables of millions of entries. Looking a group of requests up beforehand, so that the
misses overlap, took `BenchmarkReplay` from 9.7 to 8.0 µs a request (one run each). We had hoped for half.

## Checkpoints against restarts

A restart replays the log since the checkpoint. With one every 1.2 to 2 GB, service after a power cut took 24 s to come
back on the shared machine, 21 of them replay. Checkpoints now come when the log has grown by twice their size: 18 s in
the same test on a busier machine. That raised the sequencers' writes from 94 to 123 MB/s, on a disk that does 300, and
it shows in the p99. It is a poor trade either way. Two thirds of a young checkpoint is the last 70 s of statements, which never
change; [disk.md](disk.md) and [book.md](book.md) go on from here.
