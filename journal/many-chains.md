# Cost follows the traffic, and each chain has its own slot

**Decided:** an address has accounts only on the chains that it uses, an entry has only the block windows that changed,
and each limit counts either blocks or time, by what it protects. A network runs up to 64 chains. This holds.

## The problem

An independent review lifted the limit of 16 chains. At 40,000 requests a second, 24 chains had a p99 of 81 ms, and 64
served half. An address cost a sequencer 31 bytes plus 12 for every chain, used or not, which is 799 with 64.

## Accounts

The stored form had to stay, so that a release can be rolled back. Only the last of these was built; the other sizes are
computed.

| layout | bytes for an address on one chain of 64 | on six | why not |
| --- | --- | --- | --- |
| A cell in every table, as before | 799 | 799 | |
| A whole table for each chain | 46 | 276 | The default workload would need 2.7 times the memory. |
| Pages with a bitmap and packed cells | 62 | 122 | It still grows with the chains, and leaves garbage at each insertion. |
| **The first account in the address's row, and others in lines of five** | 50 | 114 | Chosen. |

The old index had 1,024 shards with even shares, so all doubled within moments of each other. That once stalled requests
for 2.4 s. The new one splits one segment of 32 KiB at a time. Its hash is skewed, so that the fullest segments get twice
the addresses of the emptiest, and splits come at a steady rate.

`BenchmarkThirtyMillionAccounts` allocated 51 bytes an account, garbage included, which is 1.43 GiB. On a busy machine its
slowest 100,000 insertions took 102 ms, and loading all took 6.3 s. So **a restart at that size still misses G22's 3 s**.
`BenchmarkReplay`, with six chains, took 6.8 and 6.6 µs a request before, and 6.7 after.

## Entries and messages

- A leader chooses healthy windows anew only at a cut-off or a seal, after 10 ms or 512 promises, or when a connection
  closes. The book keeps each window until an entry replaces it, and visits only the chains that have work.
- With 32 quick chains some cut-off passes every 15 ms, so every commit of over 50 ms would have been late. An entry is
  now late only if it has used up that allowance on some chain.
- A chain's settlement status describes only that chain.
- Followers ping an idle chain a third as often. We first let the leader do so too, and the test of G14 failed: it went on
  selling large penalties after 100 ms of silence. So the leader pings as before.
- The copies of a quiet chain are fed every 500 ms between seals, not every 100.
- Many chains on one host used to leave the leader two or three threads. Together they now weigh as much as six.

## What counts blocks, and what counts time

| limit | counts | why |
| --- | --- | --- |
| Prices, a recipient's share, a client's `maxBlocksAhead` | the chain's blocks | Filling blocks then costs the same for each second at any slot, and nobody can push a quick chain seconds ahead at the base fee. |
| The cap on blocks ahead | 8 blocks, and at most 24 s | The rules and old clients allow for 30 s. An override's skip also stays under 45 s. |
| The default `maxBlocksAhead` | 3 blocks, and at least 6 s | Three blocks of 200 ms would end every wait for a credit or a nonce. |
| The longest wait, budgets, the grace period, retention | time | Gateways and clients have one timeout, and finality takes as long on any chain. |
| `eth_sendRawTransactionSync` | 4 of the chain's slots, and at least 8 s | |

The cut-off is 320 ms. It had been 320 ms once before, and that caused bug 16.
It is safe now only because a chain holds back its seals while the sequencers fail over.
`TestTheLastPromiseOnAQuickChainOutlastsAnElectionOnSlowDisks` plays that bug against a real chain. With six chains
of 250 ms at 5,000 requests a second, the time from request to seal had a p50 of 469 ms and a p99 of 573, bundles included.
The leader was killed, paused and isolated in that run, and no request was refused or broken.

## Measurements

These ran in one sitting on a virtual machine with 32 cores, at 40,000 requests a second for 14 s, with no faults. They
came before the changes to the copies' feed and the bench's polling. Every request was served, and every audit was clean.

| workload | p50 / p99, ms | most cores stolen | cores of chains; sequencers; settlement | leader's serial µs |
| --- | --- | --- | --- | --- |
| steady.json | 6.8 / 16.1 | 1.2 | 1.9; 5.1; 0.9 | 13.5 |
| many-chains.json | 14.2 / 39.2 | 0.8 | 4.7; 4.7; 1.4 | 14.8 |
| steady.json | 9.2 / 47.4 | 4.8 | 2.1; 5.3; 1.6 | 13.5 |
| many-chains.json | 33.8 / 110.9 | 5.7 | 4.9; 4.4; 1.7 | 14.9 |
| The same, with the data in memory | 12.2 / 71.7 | 7.0 | 4.7; 4.5; 1.2 | 14.4 |
| The same on disk, with replies in parts after 3 ms, not 15 | 37.0 / 117.3 | 8.7 | 4.8; 4.3; 1.5 | 15.6 |

The sequencers' cost no longer grows with the chains. **But the p99 was 2.4 times that of steady.json, where the target is
1.5.** What grows is the waking of 32 processes: nearly every second leg is a message of its own, with its own
acknowledgement, and a reply waits for the slowest of a dozen chains. Their 69 blocks a second also cost four fsyncs each,
on the disk that the sequencers share. Splitting replies sooner only added bytes.

A profile also showed that the bench asked all 42 nodes for their status at the same instant, four times a second, and that
each then parsed the whole configuration again. The nodes now take turns, and remember what they have parsed.

A second sitting came after those changes and other work on the leader. It shows no gain from them. The variants are in
[many-chains-trial.patch](many-chains-trial.patch).

| workload | p50 / p99, ms | most cores stolen | cores of chains |
| --- | --- | --- | --- |
| steady.json, 14 s | 6.7 / 14.3 | none reported | 2.0 |
| many-chains.json, whole and with its faults | 34.4 / 116.0 | 3.8 | 4.5 |
| many-chains.json, 14 s | 28.0 / 52.6 | 2.4 | 4.5 |
| The same, with six threads for each chain, not two | 26.8 / 51.6 | 1.4 | 4.7 |
| Entries every 1.5 ms, and chains that verify every 30 ms | 16.7 / 36.6 | none reported | 4.0 |
| Both | 14.1 / 33.3 | none reported | 4.2 |

The whole run served all 2,398,005 requests, broke nothing, and had a clean audit. Its gaps were 70 and 185 ms. Away from
the faults, the median of each second's p99 was 76 ms.

Neither remedy was adopted. Neither reaches the target, and the two better runs also had the quieter host, so one run each
does not show a gain. With 32 chains every stage in the leader slows alike, even the writing of answers, from 0.25 to
2.3 ms. That suggests that its few threads queue behind the goroutines that write to the chains. More threads for the
leader, and followers that deliver the legs, have not been tried.

## Chains take turns

Receipts no longer wait for chains, but each heartbeat still sent all chains their legs and pings at once. With over twelve chains they now take
turns, in up to five ticks. One run each, at 40,000 a second on 32 cores. Only the first counts for latency, and the gain is not shown.

| | p50 / p99, ms | the median second's p99 | cores withheld | cores of chains |
| --- | --- | --- | --- | --- |
| Six chains | 4.7 / 11.2 | 10.5 | 1.5 | 1.6 |
| Six that seal at the same instant | 4.3 / 10.7 | 8.5 | 4.4 | 1.4 |
| 64, all at once | 10.3 / 30.7 | 24.5 | 3.6 | 5.9 |
| 64, in turns | 8.9 / 38.1 | 23 | 4.5 | 5.9 |

So **64 chains still have over twice the p99 of six**. The sequencers use only 0.2 cores more. What grows is the chains' own processor time and
fsyncs, on the machine and the disk that they share with the log here.

## How chains reach the record, and the list of chains the nodes

Each chain has an equal share of a settlement block, and may use what the others leave. A node that gets no timely answer
from settlement's leader reaches it through the other members, and sequencers relay its status to each other.

The list of chains lives in the record. Each replicated machine takes a new list from its own log, so all its replicas
change at the same entry. Any other node sees the list's version in a settlement status or a heartbeat, and asks the sender
for one that it lacks.
