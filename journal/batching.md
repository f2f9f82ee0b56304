# Batching, and what held up the leader's event loop

Gateways and the leader send at once when they are idle, and otherwise after a short interval, with many frames or
entries in flight. The book's cleanup is spread in proportion to the load. Both ideas still hold, but
[wait-once.md](wait-once.md) replaced the intervals, and [state-by-lifetime.md](state-by-lifetime.md) replaced the
checkpoints of the last section.

Unless a section says otherwise, each figure comes from one run of 30 s at 40,000 requests a second on eleven virtual
machines. Their round trips took 1.2 ms when idle, and 3 to 7 ms on the loaded links.

## A window of two was the wrong batching

**Problem.** Gateways kept two frames in flight, and the leader kept two entries in flight. Such a window batches
according to the load, and needs no timer. But the two messages in flight bunch together, so a request waited for most
of a round trip at each stage. The wait in the gateway was 4.9 ms, out of a median latency of 12.6 ms.

**Choice.** A node sends at once when nothing is in flight. Otherwise it sends when 1 ms (in a gateway) or 0.7 ms (in
the leader) has passed, with up to 16 messages in flight. There is still no timer, because under load each arriving
request checks the clock. The leader also no longer sends a message only to announce a commit, which halves the number
of messages that followers receive. The median fell to 9.2 ms.

A gateway recovers the senders of each such group of requests together, which fills the [SIMD lanes](lanes.md). Our
first version gave each core at least 32 signatures. That suits the SIMD code, but on a processor without it a whole
group ran on one core, and the stage took 7 ms. The gateway now splits a group into passes of the recovery code, and the
stage takes 2 ms on that processor.

## Cleanup came in lumps

**Problem.** The p99 stayed near 100 ms, and the p99 of replication was 55 ms. We suspected garbage collection, but that
took only 3 to 5 ms. A trace showed the event loop running for 10 to 15 ms at a time, during a tenth of every second.

**Cause.** Each new settlement status makes 52,000 legs final, and the book must close them. We had spread that cleanup
at eight steps for each request, because we thought that a step cost 0.5 µs. A step costs 3 µs, so the loop was
saturated until the cleanup was done.

**Choice.** The book performs 1.5 steps for each leg that is requested. The median fell to 7.0 ms, and the p99 of most
two-second windows fell from 60–110 ms to 9–19 ms. Some windows still had stalls of a second. Those were caused by
packets that the network interface of the one load machine dropped.

## The book waits for memory

At 40,000 requests a second on the shared machine, the event loop was 70% busy, and a restart replayed the log only
twice as fast as real time. Most of that time is cache misses in tables of millions of entries. We made the book look up
a group of requests beforehand, so that the misses overlap. That took `BenchmarkReplay` from 9.7 to 8.0 µs a request
(one run each). We had hoped to save half.

## Checkpoints against restarts

A restart replays the log since the last checkpoint. With a checkpoint after every 1.2 to 2 GB of log, service took 24 s
to come back after a power cut on the shared machine, and 21 s of that was replay. We changed the rule so that a
checkpoint is taken when the log has grown by twice the checkpoint's size. The same test then took 18 s, on a busier
machine. The change raised the sequencers' writes from 94 to 123 MB/s, on a disk that does 300 MB/s, and that shows in
the p99. Both settings are a poor trade. Two thirds of a young network's checkpoint is the last 70 s of statements,
which never change. [disk.md](disk.md) and [book.md](book.md) continue from here.
