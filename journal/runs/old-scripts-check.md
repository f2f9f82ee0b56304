# An independent check with the scripts of old bugs

Rewrites bring old bugs back. So an independent check ran the testers' scripts for bugs 1 to 139 against commit 1fab227,
after recovery, the stores, the override and the gateway's intake had been rewritten. It found no new loss or wrong
answer, and one regression: the return from a long stop is slower.

## Counts

| Of 109 scripts | Number |
|---|---|
| Held in their first run | 86 |
| A regression | 1 |
| Showed a bug that was open already | 2 |
| Have a set-up that no longer fits | 7 |
| Did not hold in their first run, probably for lack of time or cores | 5 |
| Not run: floods (125 to 129) and heavy load (15, 22, 68) | 8 |

Up to eleven networks shared eight cores, so the times say little. The scripts were copies whose set-up funds every
address after `init`, and calls `keelhaul pack`.

## The scripts that did not hold

| Bug | Kind | What happened |
|---|---|---|
| 112 | Regression | The script allows 60 s after a stop of seven days. Alone on eight cores, 818bb0a served after 42 s, and 1fab227 after 96 s. After one day it was 10 s and 12 s. Each is one run. The likely cause is that every member now hashes and stores each empty block for its copy, which took 30% of a member's profile. |
| 18 | Open | In two runs of 25 pauses, 9 and 32 promises broke. One run of 818bb0a broke none, but the bug was open there too. These runs are too few to say whether it has become more likely. |
| 108 | Open | The gap was 2.08 s. Side by side, it was 1.29 s, and 1.50 s at 818bb0a. |
| 54 | Set-up | `key signer` refuses a host's directory. The script holds if it does as the refusal says. |
| 63 | Set-up | The SDK gets the true receipt from another gateway. With only the forging one, it rejects the forgery and gives up with `outcome_unknown`. Also, `getBalance(account)` now throws, as the SDK refuses unknown fields on purpose. |
| 67, two scripts | Set-up | They start a new network with a chain down, for which the sequencers wait. One holds when that chain is only cut from settlement. The other was not adapted. |
| 70 | Set-up | It waits for a term to be used twice. It holds without that wait. |
| 78, 79 | Set-up | They wait for a block that a chain withholds while it is cut off. 78 holds without the cut, and 79 if the cut ends. |
| 67, the third | Time | It needs seven minutes and was given four. With enough time it holds. |
| 77 | Cores | The leader changed before the check, as it did at 818bb0a. A second run held. |
| 89 | Cores | A batch had no answer when the script counted, 700 ms after SIGTERM, and 512 of its 1,000 requests were promised. It was probably still running, but no logs were kept. A copy that waits for the gateway's exit held, and so did the script on less busy cores. |
| 101 | Cores | Its 80,000 transactions did not land in one block, so it checked nothing. It was not run again. |
| 115 | Cores | Its set-up was refused with `chain_lagging`. A second run held. |

Nobody else has checked the adapted copies, and those for 54, 70, 78 and 79 have weaker triggers than the originals.

Two scripts held without showing much. That for 136 had its first request refused, so it compared no order. That for 49
got no receipts with today's client from its very old network. With the client of 818bb0a, it kept all 5,376 verdicts.

## The sequencers' anchors

These ran at commit 30dcc16, on ten nodes under light load. An audit held every receipt against the blocks, verdicts and
balances. No sequence number or position was promised twice, and every broken promise was paid.

| Fault | Receipts | Outcome |
|---|---|---|
| All data directories go back by 6 s, with no settlement block in between | 1,064 | It stayed down and named the override. After that, 456 promises were paid. |
| They go back by 0.2 to 0.7 s, five times | 5,201 | It stayed down each time. One needed the override, and four had crossed a block and needed a successor. 424 promises were paid. |
| All nodes are killed or stopped, seven times | 4,112 | It served within 3 s each time. All were honored. |
| One or two sequencers lose their disks, seven times | 4,040 | It served within 2 s, with no override. All were honored. |
| All sequencers lose their disks; an override, and two kills of all nodes | 1,600 | It served 36 s after the override, and 2 s after each kill. All were honored. |
