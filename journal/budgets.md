# A budget for each chain's penalties

## The problem

An independent audit bought penalties during outages that anyone could see. It got 2,200 ether in the 12 s after a chain's blocks
stopped reaching settlement, and 1,000 ether in the 65 ms after a chain died. The only bound was 40% of the escrow for each chain.
That bound was on what is open, so a penalty that had been paid made room for the next.

## The options

| option | verdict |
| --- | --- |
| Stop all promising at the first sign of trouble | A pause of 80 ms is common on a shared machine, and an outage of settlement harms no promise unless it lasts 30 s. Ordinary users would be refused for nothing. Used only for a closed connection, which is no false alarm. |
| Lower the penalty to what is on sale, and refuse nothing | The kindest to wallets, but the API fixes the formula for the penalty. |
| Charge the fee of a missed leg | The chain never saw the leg, so it would take a new kind of transaction. It would also lower the gain by only a tenth. |
| A cap for each address | Addresses are free. |
| One pool, of which large penalties may take a quarter | A large penalty would then displace ordinary ones whenever those need over three quarters. |
| **Two pools, with losses that stay in them** | Chosen. |

## Decisions within that

- **Exposure is kept for each block, not for each promise.** A chain can no longer break a promise once its block is final, so its
  share is freed then. If it were freed at the verdict, a halted chain would hold the budgets of all the others through its bundles.
- **The book counts losses itself**, from the landings that settlement reports. Asking the oracle would have changed the record.
  The book does not know the exact height at which a block became final. If it learns of that after a deadline, it counts the whole
  block as lost. That errs toward caution after a long outage of the sequencers.
- **Losses drain, and only in good health.** Keeping them for a fixed time would let whoever empties the budget lock the chain for
  that time. Draining gives 5 ether back in the first healthy second, which is room for 20,000 plain transfers.
- **The threshold is 0.05 ether.** The workloads buy at most 0.036: three legs of 1.2 million gas at 1 gwei.
- **Silence is 80 ms**, measured from when the newest answered ping was sent. Pings go every 25 ms, so a healthy chain shows
  up to 45 ms, and up to 70 ms through a follower's report. The other 20 ms of the allowed 100 are for the commit.

## What an independent test found

A watcher asked for 40 large penalties and 400 ordinary ones, 24 ether in all, on real processes with a budget of 10 ether
(`go test ./e2e -v -run Watcher`). Before, it got them all and was paid 24 ether in each incident. After, it got no large penalty. It
was paid nothing when the chain was killed, and 7.5 ether when the chain was paused or cut off from settlement.

## Bursts

The cut-off followed a chain's measured delay, which is that of earlier legs. If legs are admitted three times as fast as a chain
verifies them, the real delay grows three times as fast as the measured one. After 375 ms the difference exceeds the cut-off, while
the measured delay is still only 250 ms. So the leader now also counts the legs and bytes that the chain has not acknowledged, at
speeds that the slowest chain is trusted to reach, and closes the block earlier by that time. Refusing the burst would have
refused the backlog of every failover too. The log's requests in flight are now bounded in bytes as well, at 4 MiB; the largest
frames could make it 36 MB before.

## Asking again for old batches

A request whose promise is over 3 s old makes the leader hash and sign its whole batch again. One goroutine signs for each gateway,
so two connections of such requests took honest latency from 2.6 ms to 19. Keeping every tree for a minute would take 150 MB. Now the
first answer to a frame leaves those requests out, and one other goroutine answers them late. Its queue holds under a second of work,
and beyond that they get `outcome_unknown`. A repeat also gets only its proof, and no longer its batch's whole tree.

## What an independent attack found in all that

It caused no miss in 632,000 promises, with bursts of 92,000 legs just before the cut-off, 18 MB of zeros, 533 MB/s of reads and claims,
and three million repeats. Every payment stayed within the budget. But it found these:

| finding | cure |
| --- | --- |
| A watcher that bought after 35 ms of silence, or when a block had waited 2 s, got the whole large quarter: 499 ether. Any fixed limit can be undercut. | Large penalties sell at a limited pace, and the limit on finality is 2 s. Holding each large request until the chain had answered a later ping would close the first window, but would hold up its whole frame. |
| Five addresses put 290 MB/s of refused requests through the log. One follower fell behind for good, so six pauses of the other broke 5 promises. | The log takes requests no faster than the chains' blocks could. Having the leader refuse them before the log would cover only some reasons. |
| One address with large requests filled a gateway's backlog, and 7 to 21% of a bystander's requests got `overloaded`. | A client may add to the backlog only while its own load is under a share of the free room. |
| One address held all 4,096 places of `eth_sendRawTransactionSync`. | The places are gone. A waiting call holds its client's memory, and polls as one of its reads. |
| A change to the stuffer's test had let a block count as stuffed after one refusal. | As the attacker proposed, a block counts only if the stuffer finished, or spent 8 ether. |

The attacker's own program was then run again, once for each finding. The watcher of a frozen chain got 25 large penalties and not 499. All
180,000 honest transfers at a lifted suggestion were promised. No honest `eth_sendRawTransactionSync` was refused. Under the flood of refused
requests all three sequencers stayed ready, but the cap on the log has a cost: the flood now queues in front of it. A bystander waited
86 ms at the median beside one address, with 4% refused, and 392 ms beside five, with 7% refused or unanswered. That is listed in docs/security.md.
