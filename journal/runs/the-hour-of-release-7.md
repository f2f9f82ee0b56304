# An hour with 30 million accounts

## The question

Does an hour at 40,000 requests a second, with 30 million accounts and pruning, pass its audit, and do memory and disk stay flat? [The last hour](machines-of-release-6.md#the-hour) had no audit.
One machine cannot answer that: the nodes and the history need over 100 GB of disk, and a quiet host for the whole time.

## The run

The build is `7915909b`. The load is soak.json's mix with 30 million accounts and the seed 4701, for 3,600 s, with `retain_mib = 1000`, no archive and no fault. Fifteen virtual machines had a round trip of 2 ms at best:
sequencers with 6 cores, three gateways with 5, three hosts of chains and oracles with 4, members with 3, and three generators. A generator's host withheld up to 4.6 cores in some second. It took 79 core-hours.

**The audit is clean.** All 144,143,236 promises were honored, every request was answered, the lead never moved, and the longest gap was 102 ms. The audit read 25 GB of histories in 624 s, with 2.4 GB of memory.

Receipts took 11.3 ms at p50 and 60 at p99, and 434 at p99 in the worst 10 s. So these machines miss the 15 ms, as they did before. 2,874 requests got `chain_lagging`, and 370 later ones of their senders `nonce_too_high`.
Nearly all came in two moments. In the first, a chain's node logged a stall of 387 ms. The second was at the load's end, and no node logged a cause.

| after minutes | 10 | 20 | 30 | 40 | 50 | 59 |
| --- | --- | --- | --- | --- | --- | --- |
| the leader: memory; disk, MiB | 1,977; 1,754 | 2,928; 2,337 | 3,424; 2,665 | 3,715; 2,871 | 3,844; 3,005 | 3,912; 3,175 |
| its disk without the accounts | 1,014 | 1,131 | 1,137 | 1,150 | 1,138 | 1,147 |
| the busiest chain | 776; 1,683 | 1,164; 2,133 | 1,389; 2,448 | 1,552; 2,689 | 1,799; 2,909 | 1,790; 3,034 |
| its blocks and their index | 1,149 | 1,189 | 1,190 | 1,195 | 1,258 | 1,253 |
| a member | 234; 10,817 | 264; 13,098 | 262; 14,632 | 264; 15,819 | 261; 17,066 | 259; 17,887 |
| its log and record | 2,783 | 2,799 | 2,800 | 2,802 | 2,803 | 2,803 |
| an oracle | 194; 2,992 | 195; 3,105 | 172; 3,094 | 158; 3,023 | 187; 3,011 | 198; 3,012 |
| a gateway's memory | 181 | 210 | 200 | 204 | 204 | 204 |
| the first generator's median p50; p99 of 2 s, ms | 10.9; 24 | 10.0; 23 | 10.9; 29 | 10.4; 28 | 10.2; 23 | 10.0; 22 |

## The answer

The audit passes. Gateways, oracles, the logs, the record and the blocks are flat. **Sequencers, chains and the members' disks are not flat yet**, since the load still met new accounts.
At the end the busiest chain had 25.8 million rows of its 30 million. Its node and each member kept two checkpoints of about 900 MiB, which is 36 bytes a row, and nothing else there had grown by over 70 MiB since minute 20.
That is the growth that G42 allows. With all 180 million rows, a member would need about 22 GiB. No run has reached that.
