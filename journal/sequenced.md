# The stream of signed promises

## The problem

An independent review found that the only stream of promises came from the record: unsigned, and so late that 18 of 80
events came after their block had sealed. Another found that 400 subscribers without a filter raised the payers' p99 from
15 to about 100 ms. The aim was each signed promise within 20 ms of its receipt, with no holes, at a cost to the leader
that grows with neither readers nor gateways.

## Who sends it

Only the last option was built. The figures of the others are arithmetic.

| option | cost to the leader | why not |
| --- | --- | --- |
| The leader sends each batch to each gateway | about 130 bytes a promise for each gateway | Its link is one of the two ceilings. |
| Gateways pass their own answers to each other | none | A promise whose gateway dies is a hole, and gateways do not know each other. |
| The leader sends its signatures to a follower | 80 bytes a batch | A dead leader's last signatures are a hole, so the follower must be able to sign anyway. |
| A follower signs what the leader has released | one message of about 30 bytes for each entry | |

A follower has the same book, and an archive of 72 s from which readers resume. It cannot tell in time whether the chains
have the legs, because it pings them only every 25 ms. So the leader says how far promises are released, on the same terms
as for receipts, and only to followers that have asked lately. The price is a second signature for each batch.

A gateway reads a transfer, on a connection of its own. That gave order, flow control and independence of the round trip
for nothing. Messages would have needed numbers, credits and repeats, and would have queued before the answers.

The stream is in the order of the numbers, so that a reader can see for itself that it has no holes. The cost is that a
slow chain delays the events of all chains, though not their receipts.

## What readers cost

These runs of `e2e/subscribers` had all nodes and readers on one quiet machine with 32 cores. Each line has about 2,000
payments over 6 s, on the readers' gateway, so a p99 rests on 20 of them. "Copied" is the first version, in which each
subscriber allocated its frames and wrote them outside the gateway's turns. "Pooled" reuses buffers, and writes within
the quarter of the cores that public reads have.

| promises a second | subscribers | MB/s | payers' p99, copied | pooled | events' p99 after the receipt, copied | pooled |
| --- | --- | --- | --- | --- | --- | --- |
| 1,600 | 0 | | 9.9 ms | 4.5 | | |
| | 200 | 272 | 6.8 | 5.0 | 9.8 | 9.3 |
| | 400 | 551 | 8.6 | 7.4 | 32.6 | 9.8 |
| 3,600 | 0 | | 5.9 | 5.6 | | |
| | 100 | 328 | 8.8 | 7.2 | 7.5 | 8.7 |
| | 200 | 663 | 9.8 | 6.8 | 14.5 | 9.2 |
| 32,000 | 0 | | 32.4 | 15.5 | | |
| | 10 | 334 | 26.7 | 15.4 | 14.3 | 13.2 |
| | 200 | | 25.6 | 14.8 | fell behind | dropped |

- The host was busy in the copied version's first and third run.
- A later run at 3,300 a second alternated 0 and 200 subscribers, for 8 s each. The payers' p99 was 4.9, 5.3, 4.7 and 5.2 ms.
  So about 0.5 ms of the rise is real, and the aim of no rise is missed by that much. With 0, 200, 0 and 400 subscribers
  to the topic `promises`, which the review had used, it was 5.3, 6.2, 5.3 and 5.9 ms.
- With 100,000 a second offered, the machine was overloaded and served 83,000. One subscriber kept up, but its events came
  12 ms after the receipt at the median, and 60 ms at the p99. The leader sent 909 and 942 bytes a request with it, and
  1,017 and 1,052 without, so its cost there is lost in the noise.
- A mistake in the script shrank one chain's blocks, so 18% of the background load was refused. The rates are those served.
- One run on a shared machine, at 4,000 a second with 200 subscribers, had a payers' p99 of 110 ms and events 591 ms late.
  All gateways had a gap of 144 ms in it, which points to the shared disk, but that was not proved.
- A receipt is about 950 bytes of JSON. At 32,000 a second, 200 readers would need 6 GB/s from one gateway. They are
  dropped, and the payers do not notice. One event for each batch would be about a third of that, but then no event
  would be a receipt that today's verifiers take. It was not built.

Readers that have caught up pause for 40 µs times their number, up to 8 ms, so that a write carries several receipts. That
pause is most of the events' delay at 200 readers. Its gain was not measured by itself.
