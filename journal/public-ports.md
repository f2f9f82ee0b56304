# Turns on public ports

## The problem

An independent audit stalled a chain across a seal with 288 KB of reads, and collected the penalties of its own broken
promises. The reads ran as thousands of goroutines beside the one that verifies legs. Go's scheduler has no priorities, so that
goroutine got its equal share. Only block rendering had a semaphore, and that was first come, first served: one batch kept
others from whole blocks for 17 s ([the last check](runs/final.md), failure 33).

`e2e/ports_test.go` repeats the attack with seven kinds of flood. On the old code, in one run on a shared 32-core machine, the
chain stood still for up to 889 ms. Promises broke in two floods: reads through a gateway, and `/status`, `/metrics` and garbage
at the sequencers, which stood still for up to 392 ms. So the cause was not in any one method.

## Options

Only the last was built and measured.

| option | for and against |
| --- | --- |
| a semaphore around each costly method | It leaves out parsing, handshakes and every method that nobody thought costly. The sequencers have no methods, and were stalled all the same. |
| one semaphore around each HTTP request | A slow client or a waiting claim holds it. In order of arrival, a cheap call waits behind a whole flood. |
| a second process for reads | It isolates the heap too, and the operating system has priorities. But every role would need a second copy of its state, and a port that strangers reach would remain. |
| prices for methods, charged to the rate | Rates bound an average for each address, and the attack needs one burst. A price is also a guess that a variant can beat. |
| **turns, measured in time and queued fairly** | It bounds all work, whatever it is, and needs no prices. Its risk is a wait inside a turn, which would block the port, though never a promise. |

## The design

- `internal/platform/fairqueue` gives out a few turns at once. Where the share is less than a whole number of cores, it rests between turns.
- A turn ends at every read and write of the connection. That brings `net/http`'s parsing and TLS handshakes inside the turns
  without changing either library. `TestNoStalledClientHoldsTheTurn` stops a client at twelve points.
- The queue is start-time fair queuing, by client and then by connection. A flow is charged for the time that it took.
- Rendering a whole block yields every millisecond. Such calls first pass a second fair queue, or every one of a flood would
  hold a half-rendered block in memory.
- Tips are published. `/status` and `/metrics` are snapshots that callers share. Other reads of the loop share one event in a millisecond.
- A gateway's promise path takes no turns. Its other methods do, and it passes on a chain's answer without decoding it.
- A claim costs every fold a signature check, and any fresh receipt was a valid claim until its statement arrived. Now such a
  claim waits one block, and the leader proposes actions only when its fold is idle. This part was reasoned, and no attack was measured.
  The desk's own limit on waiting calls is gone: it was first come, first served, and the memory allowance bounds them fairly.

## Numbers

Each is from one run, on a 32-core machine that other work shared.

| | before | after |
| --- | --- | --- |
| 5,000 requests a second alone: p99 | 6.8 ms | 4.0 ms |
| the same beside 4,096 relayed reads of a 128 KB transaction: p99 | 255 ms | 4.6 ms |
| and of 74,979 requests, refused and broken | 8,863 and 264 | 0 and 0 |
| a bystander's balance and `keelhaul_network`, beside those reads | 1,569 ms | 10 to 45 ms, in two runs |
| a bystander's whole block, beside a flood of whole blocks | 3,216 ms | 69 to 95 ms, in two runs |

The first row differs by the machine's noise. The first three come from `go test ./e2e -run 'BesideHostile/(alone|reads)$' -measure -v`.
`steady`, cut to 30 s, had a clean audit of 1,350,796 promises, so the bench's readers keep up.

## Traps

- In textbook start-time fair queuing, the clock moves only when a flow with a later start is served. A stream of new
  connections then starves every old one. Here the clock also moves by each turn's time, divided among the active flows.
- `net/http` watches for a hangup with a read of one byte on another goroutine, and sleeps after `CloseWrite`. Either would keep a turn.
- A client that evicts another waits for it to end, and the evicted one needs a turn to end. So that wait has no turn.
- The first version lost its fairness between turns. Under the race detector, where parsing garbage is slow, a bystander's
  whole block took 10 s. The likely cause, which a unit test confirmed: a call is in no queue between its turns, so the flood
  got a slow turn into every gap. Now a call that yields joins the queue first, and after a turn of over 10 ms the next 5 ms are
  kept for clients that have had no such turn lately.
- Waiting for a turn cannot be cancelled. Otherwise a client could have its work done outside a turn by hanging up.

## Left as it is

A read by hash still loads its whole run of legs. It now stops at its transaction, and allocates nothing for those before it.
An index of offsets would cost memory for every leg, to speed up a call that turns already bound.
