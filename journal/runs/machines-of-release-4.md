# Release 4 on separate machines

## The questions

One 32-core machine saturates near 80,000 requests a second, and keeps its page cache when a node is killed. So only
separate machines can answer these:

1. With the gateways' new budget, is all served again 2 s after a surge beyond the ceiling in which the leader dies
   ([bug 930](../bugs/930-refusals-outlast-a-surge.md))? Is 80% of the ceiling served during it?
2. Does a loss of power lose no receipt once the chains, members and sequencers have pruned and reuse their files? No
   earlier run of this design on separate machines lasted over 78 s.

## The answers

1. Yes. From 2 s after the surge, every request was served. During it 132,000 a second were, where release 3's ceiling
   was 120,000 to 138,000. **The gap at the leader's death was 434 ms**, against a goal of 200; an earlier run had 116.
2. No receipt was lost. The loss of all three sequencers **broke 397 promises that were in flight**, and those were paid
   ([bug 19](../bugs/019-born-broken-after-a-death.md)).

## The machines

We borrowed 23 virtual machines for 31 minutes, of [the same kind as before](../machines.md#the-machines), with their slow
tunnels. Three sequencers had 8 cores each, six gateways 5, and three members 4. Four machines of 5 cores had the chains
and oracles, and seven made the load. Every run used steady.json's mix, with 3 million accounts.

## Surges

The rate was 90,000 a second, then 250,000 for 10 s, and then 90,000 for 25 s. The leader was killed 8 s into the surge.

| | `44da54ed`, seed 14011 | `b2b085ab`, seed 14012 |
| --- | --- | --- |
| before it: p50 and p99, ms | 48, 110 | 38, 71 |
| served each second in it | 107,000 | 132,000 |
| p99 in it, ms | 797 | 1,733 |
| p99 of the refusals, ms | 666 | 590 |
| gap, ms | 116 | 434 |
| served in the first 2 s after it | 87% | 95% |
| served from then on | **98%** | all |
| p99 in the last 15 s, ms | 236 | 174 |

Both audits were clean, and nothing broke. In the first run no gateway said `overloaded` after those 2 s, but
`nonce_too_high` went on. We guessed at senders that seldom send. It was the generator's busiest senders, whose doomed
bundles kept opening gaps on their other chains. `b2b085ab` has that fix, so the second run's gain in served requests may be
the generator's alone. The p99 stayed at over twice its earlier level to the end, and we do not know why.

## Losses of power

The rate was 40,000 a second for 270 s, on `b2b085ab` with seed 14002. `retain_mib` was 600, so the chains had pruned and
were reusing files by the end. Each loss dropped all unsynced writes.

| second | what lost power | for | outcome |
| --- | --- | --- | --- |
| 77 | the leader | 5 s | Nothing broke. |
| 107 | all members | 3 s | Nothing broke. |
| 142 | all sequencers | 3 s | Service resumed 2.3 s after the restart began. 397 promises broke; their receipts came after the restart. |
| 177 | all chains and oracles | 3 s | Requests were refused for 5 s. Nothing broke. |
| 217 | all 16 machines | 3 s | Service resumed **3.5 s** after the restart began, where G22 allows 3. Nothing broke. |

Of 10.8 million requests, 10.3 million got receipts, and 243 got no answer in 10 s. The audit was clean.

**An earlier run of 540 s failed its audit** (`44da54ed`, seed 14001), through our own mistake: the members had 8 GiB of
disk, and what claims need is never pruned. All three disks were full after 425 s, and the members stopped with that
reason. So the last 594,000 promises had no verdict when the history was collected. Then every machine lost power once
more. Nine minutes after they had stopped, we moved the members' data to larger disks. The network resumed within a minute,
and `keelhaul status` showed all 16,795,874 promises judged, 701 of them broken. We did not audit those verdicts.

In that run the first generator, which also collects all blocks, was on a busy host, and its clients waited for seconds
even before any fault. That looked like a slow recovery, until we saw that the other generators' clients had recovered in 4 s.
