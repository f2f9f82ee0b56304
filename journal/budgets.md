# A budget for each chain's penalties

Each chain has a budget for penalties, split into one pool for ordinary penalties and one for large penalties. Losses
stay charged to the budget until the chain is healthy again, which bounds what anyone can earn by buying promises during
an outage. This decision still holds, but [overload.md](overload.md) replaced the rule for a gateway's backlog that the
last section mentions.

## The problem

An independent audit bought penalties during outages that anyone could see. The audit gained 2,200 ether in the 12 s
after a chain's blocks stopped reaching settlement, and 1,000 ether in the 65 ms after a chain died. The only bound was
40% of the escrow for each chain. That bound applied to open promises, so each penalty that had been paid made room for
the next.

## The options

| option | verdict |
| --- | --- |
| Stop all promising at the first sign of trouble | A pause of 80 ms is common on a shared machine, and an outage of settlement harms no promise unless it lasts 30 s. Ordinary users would be refused for nothing. We use this only for a closed connection, which is no false alarm. |
| Lower the penalty to what is on sale, and refuse nothing | The kindest to wallets, but the API fixes the formula for the penalty. |
| Charge the fee of a missed leg | The chain never saw the leg, so it would take a new kind of transaction. It would also lower the gain by only a tenth. |
| A cap for each address | Addresses are free. |
| One pool, of which large penalties may take a quarter | A large penalty would then displace ordinary ones whenever those need over three quarters. |
| **Two pools, with losses that stay in them** | Chosen. |

## Decisions within that design

- **Exposure is tracked for each block, not for each promise.** A chain can no longer break a promise once the promised
  block is final, so the chain's share of the exposure is freed at that moment. If it were freed only at the verdict, a
  halted chain would tie up the budgets of all other chains through the bundles that it shares with them.
- **The book counts losses itself**, from the inclusions that settlement reports. Asking the oracle would have required
  a change to the record. The book does not know the exact settlement height at which a block became final. If the book
  learns of that finality only after a deadline, it counts the whole block as lost. That errs toward caution after a
  long outage of the sequencers.
- **Losses drain from the budget gradually, and only while the chain is healthy.** Keeping losses for a fixed time would
  let whoever empties the budget lock the chain for that time. Draining gives 5 ether back in the first healthy second,
  which is room for 20,000 plain transfers.
- **The threshold for a large penalty is 0.05 ether.** The workloads buy penalties of at most 0.036 ether, for three
  legs of 1.2 million gas at 1 gwei.
- **A chain counts as silent after 80 ms**, measured from when the newest answered ping was sent. Pings are sent every
  25 ms, so a healthy chain shows up to 45 ms, and up to 70 ms through a follower's chain status report. The other 20 ms
  of the allowed 100 ms are reserved for the commit.

## What an independent test found

An attacker that watched for outages, the *watcher*, asked for 40 large penalties and 400 ordinary ones, worth 24 ether
in all. The test ran real processes with a budget of 10 ether (`go test ./e2e -v -run Watcher`). Before the change, the
watcher got all those promises and was paid 24 ether in each incident. After the change, it got no large penalty. It was
paid nothing when the chain was killed, and 7.5 ether when the chain was paused or cut off from settlement.

## Bursts

The cut-off followed a chain's measured delay, but that is the delay of earlier legs. If legs are admitted three times
as fast as a chain verifies them, the real delay grows three times as fast as the measured delay. After 375 ms the
difference exceeds the cut-off, while the measured delay is still only 250 ms. So the leader now also counts the legs
and bytes that the chain has not acknowledged. It converts them to a time, at speeds that the slowest chain is trusted
to reach, and closes the block earlier by that time. Refusing such a burst would also have refused the backlog of every
failover. The requests in flight in the log are now bounded in bytes as well, at 4 MiB. Before, the largest frames could
add up to 36 MB.

## Asking again for old batches

When a request is repeated and its promise is over 3 s old, the leader hashes and signs the whole batch again. One
goroutine signs for each gateway, so two connections that sent such requests raised honest clients' latency from 2.6 ms
to 19 ms. Keeping every Merkle tree for a minute would take 150 MB. Now the first answer to a frame leaves those
requests out, and one separate goroutine answers them later. That goroutine's queue holds under a second of work, and
requests beyond that get `outcome_unknown`. The answer to a repeat also carries only its own proof, and no longer its
batch's whole tree.

## What an independent attack found in all that

The attack caused no miss in 632,000 promises, although it sent bursts of 92,000 legs just before the cut-off, 18 MB of
zeros, 533 MB/s of reads and claims, and three million repeats. Every payment stayed within the budget. But the attack
found these weaknesses:

| finding | fix |
| --- | --- |
| A watcher that bought after 35 ms of silence, or when a block had waited 2 s, got the whole quarter of the budget that is for large penalties: 499 ether. Any fixed limit can be undercut. | Large penalties sell at a limited rate, and the limit on finality is 2 s. Holding each large request until the chain had answered a later ping would close the first window, but would hold up its whole frame. |
| Five addresses put 290 MB/s of refused requests through the log. One follower fell behind for good, so six pauses of the other broke 5 promises. | The log takes requests no faster than the chains' blocks could. Having the leader refuse them before the log would cover only some reasons. |
| One address with large requests filled a gateway's backlog, and 7 to 21% of a bystander's requests got `overloaded`. | A client may add to the backlog only while its own load is under a share of the free capacity. |
| One address held all 4,096 places for waiting calls of `eth_sendRawTransactionSync`. | That limit is gone. A waiting call holds its client's memory, and polls as one of its reads. |
| A change to the stuffer's test had let a block count as stuffed after one refusal. | As the attacker proposed, a block counts only if the stuffer finished, or spent 8 ether. |

The attacker's own program was then run again, once for each finding. The watcher of a frozen chain got 25 large
penalties instead of 499. All 180,000 honest transfers at a raised suggested price were promised. No honest
`eth_sendRawTransactionSync` was refused. Under the flood of refused requests, all three sequencers stayed ready. But
the cap on the log's rate has a cost, because the flood now queues in front of the log. Beside one flooding address, a
bystander waited 86 ms at the median and had 4% of its requests refused. Beside five addresses, the bystander waited
392 ms and had 7% refused or unanswered. That weakness is listed in docs/security.md.
