# A stream of results whose cursor proves what its reader has

**Problem.** A result came only with its own receipt, so a market maker could not follow a pool without polling `pending`. And nobody learned
that a result had changed. That happens if an earlier leg is lost, which is when nodes fail, and so when a subscriber changes its gateway.

**Choice.** The cursor carries a *mark* for each block that is not final: how many results the reader has, and a digest of them. Each page
begins by comparing those with the engine's own. Neither a gateway nor a node keeps anything for a subscriber.

| option | why not |
| --- | --- |
| The gateway compares what it has sent with each shown block, as [first planned](evm-engine.md) | It knows nothing of what another gateway has sent, so a change during a failover goes untold. It also reads every block twice. |
| The cursor is a block and a position, and a resumed stream repeats all that is not final | Each client must then compare, and a user of the plain API would have to as well. |
| A `removed` copy of each result, as for Ethereum's logs | The node no longer has the results that it takes back. "Forget all from this block on" needs none of them. |
| One digest for all that is not final | It cannot drop a block that becomes final without computing the rest again, and cannot say which block has changed. |

The digest covers what a stored receipt has, so a cursor still works after its engine has restarted, or days later. Since bug 4785 it also covers
a stored digest of why a leg has failed. A mark takes one SHA-256 for each leg, as it runs.

**A node that is behind takes nothing back.** A standby may lack legs that its twin has shown. Fewer results count as a change only once the block is
whole there. Until then the page is empty.

**Subscribers at the head share one read.** Equal places have equal cursors, so a gateway keeps the last 64 pages by cursor. A subscriber that reads for
itself merges with the others as soon as both wait for the same news. After a removal the kept pages must go: the cursor returns to the start of a block,
where a kept page would give the lost results again, for ever.

## Figures

On 18 cores of a machine that others were using, in two runs, with the Go client and token transfers. The times run from the call of `Send`.

| | receipt: p50, p99 | result in the stream: p50, p99 |
| --- | --- | --- |
| Idle | 1.8, 3.2 and 2.2, 4.5 ms | 2.6, 4.0 and 3.1, 5.8 ms |
| 900 transfers a second | 1.7, 2.5 and 2.0, 9.3 ms | 2.5, 4.0 and 3.4, 14 ms |
| The same, with 50 subscribers in the sender's process | 2.0, 3.8 and 4.5, 13 ms | 4.1, 6.7 and 9.4, 21 ms |

Reading old blocks gave 5,600 results a second, too close to a chain's 5,000. Recovering a stored block's senders in parallel made that 11,000. The rest is
JSON, which is scanned about ten times between the engine and the client. A binary page would be the next step. The stream was not run at 5,000 a second.

## On real processes

`check evm` changes its gateway every second, and compares the stream and every early result with the final blocks. It found nothing through a failover, a killed
engine, a killed node beside its standby and a power cut. Losing a leg that has a result took more: a stalled disk lost 17 legs, but none had been executed.
A power cut of two chains and the sequencers, who then stayed away for 42 s, lost 14 and 21. Each stream took results back once, and ended with the final ones.
That run is too long for `make test`, where `TestAReaderIsToldOfEachChangeOfItsResults` has the cases.
