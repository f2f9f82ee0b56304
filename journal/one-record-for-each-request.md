# One record for each request, and a trial as one of its states

**Problem.** A request waited in twelve places of a gateway, each with its own clock and order. `arrived` was both an arrival and a
deadline, and two places moved it. A request with `mustSucceed` took a second way, on goroutines of its own, and so had none of the
order, waits, limits and shedding of the others. That made bugs 4039, 4040, 4049, 4057, 4072, 4081, 4082 and 4107.

**Choice.** Package `pipeline` has one record for each request, with a named state, a fixed arrival, one deadline and one `End`.
The queue, the hold for restarts, the lines and the trials are its states, under the one lock that the queue had. For each attempt
the request is lent to the Forwarder, which stays pure for the simulation. That has one record for the attempt, one heap of
deadlines in place of six functions, and lists that hold only references. The policy for overload has not changed, and its models
only follow the new names of two fields.

## How a tried request waits

| option | verdict |
| --- | --- |
| Refuse it with a true reason whenever it would have to wait. | It stays a second way. Kept only until `finish-upgrade`. |
| The gateway waits, and asks the book again and again. | Look-ups would say null of a request that may yet be admitted, and nothing could outbid it. Not built. |
| It waits in the book, which then refuses it as `contended`. Its sender's later requests stay at the gateway until the next attempt. | Built first, since the book gained no state. But for up to 8.5 s no look-up saw those requests, and nothing could cancel them (bug 4279). |
| **The same, but the book keeps its place for the next attempt, and the later requests wait there too.** | Chosen. |

We had guessed that keeping the place needs the new attempt's bytes in checkpoints. It does not: the old waiter only holds the line, and the
new attempt is admitted as any new request is. That also deleted the gateway's own rules for who may pass a waiting request.

The review wanted one line for trials and restarts. They stay two, one behind the other, which keeps the order by itself. A line
for trials must be a connection's own, or a stranger could hold a sender up with a copy of its transaction. A restart holds all
connections alike.

## How long it waits (bug 4082)

The leader cannot know how long a frame has lain in its socket, and a frame's requests differ in age by seconds. An age on resent
copies alone would cost nothing, but the first copy is the one that the book sees after a pause. So every request carries its
arrival, in seven bytes. Only its difference from the entry's time counts, and both are on the leader's clock.

## Shedding trials (bug 4072)

A bound on the calls of the chain would still put each retry at the back. So a request keeps its place for all its trials. A bound that
follows the measured time of a trial grows with the very queue that it should prevent, so the bound is fixed at 16, and grows only with
the round trip to the leader. Early refusals only shorten the waits: whatever gets a place has the time to finish.

## Time

Go's benchmarks, on three cores of a busy host, alternately. `BenchmarkPlainRequest` goes from parsed parameters to the receipt.

| | before | after |
| --- | --- | --- |
| `BenchmarkPlainRequest`, µs | 15.5, 14.7, 12.4, 16.3 | 12.6, 16.9, 11.7, 12.4 |
| its bytes and allocations | 520 to 610, and 3 or 4 | 310, and 2 |
| The Forwarder's `BenchmarkRequest`, ns | 465, 536, 456, 244 | 278, 221, 255, 204 |
| its bytes | 86 | 22 |

The first heap had every request, and took 320 ns where the old lists took 150 in the same minute. Nearly all requests end within
milliseconds, so they are now sorted only once one of them may be due.
