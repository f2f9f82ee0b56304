# A recovery from the cashbook, at full load

One run of real processes, on 20 cores of a 32-core machine that was running other tests too. It checks the ether, and is no
measure of latency. See [pages.md](../pages.md).

## Steps

1. Start a local network with the chains of steady.json, and make a backup, at settlement block 11.
2. Run steady.json's load of 40,000 requests a second, with `keelhaul bench --config`. Twenty more users each get a promise on Ferrow.
3. Stop Ferrow with SIGSTOP for 36 s, so that its promises break.
4. The twenty users pay their penalties out to Quay.
5. Read every broken verdict from an oracle. Then kill all nodes, while the load serves 39,952 receipts a second.
6. Delete the disks of all members, oracles and sequencers.
7. Run `keelhaul recover apply --successor --lose-chain-blocks` on the backup of step 1 and the six chains' disks, and start the result.
8. The twenty users claim their receipts again. Compare every balance with the verdicts of step 5.

## Results

| | |
| --- | --- |
| Honored and broken promises | 1,222,464 and 33,175, to 23,993 beneficiaries |
| The surviving record | up to block 11 of 63, with no penalty |
| The cashbook that `recover` took | the page of block 59, signed for block 63 |
| Pages on Quay's disk | a snapshot of 1,765,797 bytes, and pages of 597,441, 6,009 and 9,922 |
| From a member's disk to Quay's | 0.05 to 0.12 s for each of five pages, polled every 0.05 s |
| Longest time between two final blocks of Quay, whose slot is 2 s | 2.35 s |
| `recover apply` | 36.5 s |
| Balances in the ledger that differ | 0 of 23,993 |
| Payouts on Quay that differ | 0 of 20 |
| Penalties paid again on a claim | 0 of 20 |
| The escrow, before and after | 999,935.75103 ether both times |

The first burst of penalties outweighed the ledger, so the leader asked for a snapshot in the next block, and the older pages went.

A rehearsal at 1,000 requests a second, on three cores, had 578 broken promises and no difference either.
