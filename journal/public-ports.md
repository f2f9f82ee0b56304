# Fair turns on public ports

All work that a client can cause on a node's public port runs in *turns*. A turn is permission to use a core, is charged
by the time that it takes, and is handed out by a fair queue. A flood of reads can therefore no longer stall a chain or
a sequencer. This decision still holds.

## The problem

An independent audit stalled a chain across a seal with 288 KB of reads, and collected the penalties of its own broken
promises. The reads ran as thousands of goroutines beside the one goroutine that verifies legs. Go's scheduler has no
priorities, so that goroutine got only an equal share. Only the rendering of blocks had a semaphore, and that semaphore
was first come, first served. One JSON-RPC batch kept other clients from reading whole blocks for 17 s
([the last check of the first version](runs/final.md), failure 33).

`e2e/ports_test.go` repeats the attack with seven kinds of flood. On the old code, in one run on a shared 32-core
machine, the chain stalled for up to 889 ms. Promises broke in two of the floods. One was reads through a gateway. The
other was `/status`, `/metrics` and garbage sent to the sequencers, which stalled for up to 392 ms. So the cause did not
lie in any one method.

## Options

Only the last option was built and measured.

| option | for and against |
| --- | --- |
| a semaphore around each costly method | It leaves out parsing, handshakes and every method that nobody thought costly. The sequencers have no methods, and were stalled all the same. |
| one semaphore around each HTTP request | A slow client or a waiting claim holds it. In order of arrival, a cheap call waits behind a whole flood. |
| a second process for reads | It isolates the heap too, and the operating system has priorities. But every role would need a second copy of its state, and a port that unauthenticated clients reach would remain. |
| prices for methods, charged to the rate | Rates bound an average for each address, and the attack needs one burst. A price is also a guess that a variant can beat. |
| **turns, measured in time and queued fairly** | It bounds all work, whatever it is, and needs no prices. Its risk is a wait inside a turn, which would block the port, though never a promise. |

## The design

- `internal/platform/fairqueue` gives out a few turns at once. If the port's share of the CPU is not a whole number of
  cores, the queue pauses between turns.
- A turn ends at every read and write of the connection. That puts the parsing in `net/http` and TLS handshakes inside
  turns, without changing either library. `TestNoStalledClientHoldsTheTurn` stops a client at twelve different points.
- The queue uses start-time fair queuing, first by client and then by connection. Each flow is charged for the time that
  its turns took.
- Rendering a whole block gives up its turn every millisecond. Such calls first pass through a second fair queue,
  because otherwise every call of a flood would hold a half-rendered block in memory.
- A chain's event loop publishes the numbers of its latest and final blocks, so reading them does not involve the loop.
  `/status` and `/metrics` are snapshots that callers share. Other public calls on the event loop share one event in
  each millisecond.
- On a gateway, requests for promises take no turns. The gateway's other methods do, and the gateway relays a chain's
  answer without decoding it.
- A claim costs a signature check on every node that applies settlement blocks, and any fresh receipt was a valid claim
  until its statement reached settlement. Now such a claim waits one block, and settlement's leader proposes actions
  only when it has no block left to apply. We reasoned this part out, and measured no attack. The action API's own limit
  on waiting calls is gone, because it was first come, first served, and the memory allowance bounds those calls fairly.

## Numbers

Each figure is from one run, on a 32-core machine that was shared with other work.

| | before | after |
| --- | --- | --- |
| 5,000 requests a second alone: p99 | 6.8 ms | 4.0 ms |
| the same beside 4,096 relayed reads of a 128 KB transaction: p99 | 255 ms | 4.6 ms |
| and of 74,979 requests, refused and broken | 8,863 and 264 | 0 and 0 |
| a bystander's balance and `keelhaul_network`, beside those reads | 1,569 ms | 10 to 45 ms, in two runs |
| a bystander's whole block, beside a flood of whole blocks | 3,216 ms | 69 to 95 ms, in two runs |

The difference in the first row is the machine's noise. The first three rows come from
`go test ./e2e -run 'BesideHostile/(alone|reads)$' -measure -v`. The workload `steady`, shortened to 30 s, had a clean
audit of 1,350,796 promises, so the bench's own readers keep up.

## Traps

- In textbook start-time fair queuing, the virtual clock moves only when a flow with a later start time is served. A
  stream of new connections then starves every old connection. Here the clock also moves by each turn's duration,
  divided among the active flows.
- `net/http` watches for a disconnect with a read of one byte on another goroutine, and it sleeps after `CloseWrite`.
  Either of those would hold on to a turn.
- A client that evicts another client waits for the evicted call to end, and the evicted call needs a turn in order to
  end. So the evicting client holds no turn while it waits.
- The first version lost its fairness between turns. Under the race detector, where parsing garbage is slow, a bystander
  needed 10 s to read a whole block. A unit test confirmed the likely cause: a call is in no queue between its turns, so
  the flood got a slow turn into every gap. Now a call that gives up its turn joins the queue first. Also, after a turn
  of over 10 ms, the next 5 ms are reserved for clients that have not had such a long turn lately.
- The wait for a turn cannot be cancelled. Otherwise a client could have its work done outside a turn by disconnecting.

## Left as it is

A read by hash still loads the whole stored group of legs that holds the transaction. The read now stops at its
transaction, and allocates nothing for the transactions before it. An index of offsets would cost memory for every leg,
in order to speed up a call that turns already bound.
