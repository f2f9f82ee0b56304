# A request waits once, and wakes few threads

Most of the nodes' CPU time and latency went on waking threads. Now one thread polls a gateway's sockets, and the
goroutine that delivers an event runs the event loop itself, which cut the median from 4.9 to 2.8 ms. This design still
holds.

## The problem

At 40,000 requests a second, a receipt took 4.9 ms at the median. A program that only moves the same bytes, which we
call the floor, took 1.2 ms. The nodes used 9.9 cores, of which about 2.4 were work that we could account for.

A system-wide profile (`perf record -a -g`, 5 s under load) showed where the rest went. On these virtual machines,
waking a thread costs 5 to 10 µs of CPU time, and the thread starts 45 to 130 µs later.

| where | cores | what |
| --- | --- | --- |
| gateways | 0.90 | Go's scheduler: each request woke a reading goroutine, and each receipt a writing one |
| gateways | 0.43 | the WebSocket library, with two reads for each message, of which one found nothing |
| chains | 0.7 | being woken for each of the leader's 5,000 small messages a second |
| sequencers | 0.9 | hand-offs between goroutines: reader to loop, loop to writer, loop to deliverer, deliverer to signer, signer to writer |

## The limits

| step | least cost | for 40,000 a second |
| --- | --- | --- |
| Write a receipt to a client on loopback, which runs the client's side of TCP and wakes it | 11 µs | 0.43 cores |
| Read a request | 2 µs | 0.09 |
| Recover 1.3 senders, in the gateway and in the chain ([the roofline](lanes.md)) | 2 × 2.6 µs | 0.21 |
| Parse and write JSON | 4 µs | 0.16 |
| The book, three times | 3 × 3 µs | 0.36 |
| An entry: three fsyncs of 150 µs of CPU, and 16 messages of 20 µs, at 1,400 entries a second | 770 µs | 1.1 |

The rows add up to about 2.4 cores. The floor's median is a lower bound on the latency. To that bound Keelhaul must add
about 0.1 ms for each of these steps: recovering senders, deciding in the book, sending the legs and signing.

## What was built

| change | what it removes |
| --- | --- |
| **One thread reads a gateway's WebSockets, in poll rounds 250 µs apart** (`internal/platform/poll`). It parses, recovers and forwards what it has read | A wake-up for each request, and the wait of 1 ms. While the thread sleeps, an arrival wakes nobody |
| **The goroutine that has a receipt writes it to the client** | A wake-up for each receipt, and a goroutine for each connection |
| **The goroutine that delivers an event runs the event loop** (`internal/platform/node/loop.go`) | The loop's wake-up, at each of six hops |
| **Small messages between nodes are written at once**, in one system call that does not wake Go's monitor thread | The writer's wake-up, at each hop |
| **The leader joins the waiting frames of a gateway** | The signatures and answers that four times as many frames would have cost |
| **A chain leaves its socket unread for 5 ms**, with `SO_RCVLOWAT` raised | Go's poller woke for each arrival even while the reader slept |
| **A follower yields its thread to the log's writer** | 70 µs: the writer had waited for another thread to wake and steal it |
| **The book's cleanup runs after the receipts are sent** | A third of the book's time on the hot path |
| Entries are at most 0.6 ms apart, not 1 ms | |

A request now wakes eight threads in the nodes, where it used to wake 21. They are the gateway's poller, the leader's
reader, a follower's reader, the thread that finishes that follower's fsync, the leader's reader again, a signer, the
gateway's reader, and sometimes a second writer of receipts.

Anything that could block the poller goes to the connection's own goroutine, as before. That covers large messages,
JSON-RPC batches, other methods, WebSocket control frames, and clients that exceed their rate. A poll round with more
than 32 ready sockets is shared among several threads.

The first run with all these changes still had the old sender recovery, book and disk code. Each row is one run of 13 s.

| | p50, ms | p99, ms | gateways, cores | sequencers | chains | all nodes |
| --- | --- | --- | --- | --- | --- | --- |
| `a3509db` | 4.9 | 11.6 | 4.22 | 3.10 | 2.04 | 9.9 |
| `09086f8` | 2.8 | 5.7 | 2.48 | 3.21 | 1.24 | 7.4 |

The sequencers did not get cheaper, because they spend what they saved on 1,400 entries a second in place of 870.
[The final figures](runs/speed-figures.md) were measured on the finished code.

## Where an entry's time goes now

These are medians of time stamps that a trial build took in all three sequencers, while the log was still growing into
new files. Once the log overwrites recycled files, the fsync takes 0.32 ms instead of 0.51 ms.

| µs | event |
| --- | --- |
| 0 | the leader begins the entry |
| 81, 121 | the leader has written the entry to the first and the second follower |
| 169 | the first follower has decoded the entry |
| 232 to 745 | that follower writes and fsyncs |
| 804 | that follower has written its acknowledgement |
| 934 | the leader has read the acknowledgement |
| 990 to 1,082 | the book decides |
| 1,187 | the legs are in the kernel |
| 1,358, 1,442 | the two gateways' answers are signed and written |

The next entry begins at 688 µs. No step except the fsync takes over 130 µs, and most of each step is cache misses and a
system call.

## Options that we tried or weighed, and did not keep

| | result |
| --- | --- |
| Entries 1 ms apart | 0.3 cores less, and 0.4 ms more at the median (one run each) |
| Entries 0.45 ms apart | The wait at the leader fell by 0.11 ms and grew as much at the disk: 60% of entries then met an fsync in progress, not 48% |
| A coroutine for each connection, resumed by the poller | Not built. Every place that can block would have had to leave the poller first, and one that was missed would stall all clients |
| Gateways time their frames to the leader's entries | Not built. It would halve the frames, for about 0.3 cores, but larger poll rounds take longer to recover their senders, so the latency would stay. It needs a shared clock, and gains nothing between machines |
| One signature for a whole entry | Not built. It saves 0.1 cores, but each gateway would get every gateway's part of the tree |
| Hand-written encodings in place of RLP | Not built. The profile has 0.25 cores there, half of it copying that would stay |

## A wrong guess

We assumed that requests expire in the order of their frames, and for that reason let one answer cover several joined
frames. After a lost answer, requests do not expire in that order, and a client could have received another client's
outcome. [An independent check](runs/check-of-wake-ups.md) found that bug, and seven more.

**A second fault of joining frames.** Frames were joined by their bytes alone, so small requests could make a batch of
over 256 promises, which the documents rule out. The receipts were still valid. A reader who compared the documents with
the code found this, and the leader now counts the requests too.
