# Batches that wait in the book

A request can wait for 8.5 s, and over HTTP it keeps a connection. An address has 100, of which a client gives 48 to requests.
So 48 spends of fresh credits stopped all others. Requests with a `min` block had only 32 of those turns, which stopped the 33rd
even if its block was open.

| option | why not |
| --- | --- |
| More classes of turns | A client cannot know that a request will wait for a credit. |
| Put the rest into one batch | A batch is answered as a whole. |
| Hang up early, and resend later | Refusals become unknown outcomes, and the dials would exceed an address's 100 handshakes a second. |
| Always use a WebSocket | Some proxies allow none, and a browser's can have no headers. Every request would get a new path. |
| **Use a WebSocket only while turns are short** | chosen; the others were not built |

A batch that is unanswered after 100 ms, while no turn is free, opens a WebSocket and then gives up its turn. Until the last such
HTTP attempt ends, which takes at most 2 s, urgent calls share one WebSocket for each URL. Retries, timeouts and failover are as
they were. If no WebSocket opens, nobody gives up a turn. The class of 32 is gone, so on such a path 48 batches of either kind
still hold up the rest. Turns come back at 480 a second, so many hundreds of waiting batches still cause a delay.

## Measured

120 accounts each sent one waiting request through one client, and then one more sent a request that need not wait. This is
that request's latency, on a local network and an overloaded host. Each figure is one run. The second after the change had
the public limits.

| the 120 wait for | Go, before | Go, after | TypeScript, before | TypeScript, after |
| --- | --- | --- | --- | --- |
| a credit | 2,096 ms | 11 and 18 ms | 1,222 ms | 922 and 441 ms |
| a block; the last request names an open one | 4,358 ms | 9 and 16 ms | 7,445 ms | 186 and 40 ms |

TypeScript's figures for credits probably include the signing and checking of the 120, on its one thread. We did not profile that.

We feared more `rate_limited` after an outage, since more requests are then under way. A Go client sent 2,100 requests at about 300
a second under the public limits, and all sequencers were paused for 2.5 s. Before the change, one of three runs had 35 such
refusals. After it, none of eleven had any. One had a single `nonce_too_high`, for no known cause. A pause can break a promise
([bug 18](bugs/018-paused-leader-signs-for-sealed-blocks.md)), which would lead to that, but the run kept no verdicts.
