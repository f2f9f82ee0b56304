# One hearing of witnesses for both logs

**Decided:** `internal/platform/witness` keeps what the witnesses of restarted sequencers and members have said. An intact majority
needs most voices, and a witness that returns and knows better stops the network. [intact-majority.md](intact-majority.md) has the
model and the log's anchor. This file has what building the roles' half decided and found.

## The problem

Sequencers and members each had their own witnesses, with other rules, and both needed every one. After a power cut, one dead chain
or oracle kept all chains down until `admin waive` (bugs 24, 1588 and 1850). Each receipt also waited for an anchor of its own, in series.

## What was decided

| Question | Chosen | The other option, and why not |
| --- | --- | --- |
| When is an answer fresh? | It echoes the ticket. Members now ask, and an oracle gets the ticket in the response to its call. | A lifetime of 1 s, as before, takes a clock for proof. |
| Replicas that hear other voters have other tickets, and settlement keeps one. | Each remembers the era that was issued for its own. | Otherwise each would keep taking the other's era away. |
| Who checks a dead sequencer's voucher? | Sequencers tell each other their keys, and store them in `voucher-keys`. | In the log, they would need new rules of the book, and go back with the disk just the same. |
| Is the voucher synced with the legs? | Its file is synced every 250 ms. A claim beyond it counts as silence. | A field in the chain's log would keep a node from going back to release 5. |
| How does a member see a fork behind its own height? | An attestation has the block's hash from release 6 on, and so has an oracle's report. | By heights alone, a witness that returns late looks as if it agreed. |
| And one beyond its height? | `FindEnd` proves that no member has that block. | Its own height proves nothing, since it may lag. |
| Whose bare word stops a running network? | Only that of an oracle or sequencer which the election has passed over, until it first agrees. | If it always did, one faulty oracle could stop settlement at any time. |
| How does a replica stop? | It stays up, serves nothing, and names the command. Sequencers spread that as the watermark, and members in their reports. | A process that exits is restarted, and may then miss the witness. An override also needs running sequencers. |
| A new network | Most voices stand in for the rest if all voters are empty. | That reverses bug 1853, as the model's notes expected. |
| Receipts before `finish-upgrade` | The leader decides only what some anchor has. | A queue of answers would have stayed on the path for this case alone. |

**A wait that proves nothing is still worth 350 ms.** The first version elected as soon as most voices agreed. Then a witness that runs
and knows better can lose a race: an oracle reports every 250 ms, and the chains answer within 50. The network would stop afterwards, but
with a number signed twice. So an election also waits that long for the rest. It needs most voices however long they take.

That wait uncovered a split vote. Two replicas both held a majority of pre-votes, and both went on when it ended, which cost the members
another 500 ms. A campaign that is held up now gives way to the next rival with as good a log.

## Results

`workloads/power.json`, shortened to three power cuts in 58 s, at 40,000 requests a second on 18 cores of a shared machine. The times are from
the start of the processes to the first receipt. No promise broke, and the audits were clean.

| Missing after the cut | Data in memory | On a disk that others had saturated | In memory, with the wait of 350 ms | And without split votes |
| --- | --- | --- | --- | --- |
| A node of each role | 1.35 s | 1.79 s | 2.43 s | 1.73 s |
| A zone | 1.11 s | 1.95 s | 2.15 s | 1.47 s |
| A third of the chains | 1.31 s | **3.26 s** | 1.49 s | 1.45 s |
| Nothing, three times | 0.85, 1.51, 1.15 s | | | |

In the run that missed 3 s, fsyncs stalled for up to 1.9 s. The sequencers took 1.2 to 1.8 s to load their books, and the new leader handed
over at once. The election itself took 0.4 s. About half of each other time is the start of the processes.

A later run of the same cuts, on 18 cores and a shared disk, had service back after 1.9, 1.5 and 1.9 s, with a clean audit.

## Rollbacks that the decision excludes

- **The script of bug 36**: all sequencers go back with their anchors, and the one chain that knows is paused. As written, it now stops at
  its snapshot, since it looks for the old anchors' names. With the new ones, a number is signed twice, and the sequencers stop when the
  chain returns. An override brings them back.
- **Bug 1853's case**: everything starts empty, and the nodes that know the first record are a silent minority.
- The tests of these keep their checks with half of the voices silent, with the anchors kept, and with the anchors lost.

## What was planned to go, and stays

- **`log-incomplete` and `OnLoss`.** `recover --end` is for lost anchors, and only that mark then shows that a log has lost entries.
- **The count of unsound disks in `checkElection`.** It also counts records that lack blocks, of which the log's anchor knows nothing.
  The sequencers have since come to need the same rule ([lost-anchors.md](lost-anchors.md)).
- **`SilentChainWait`**, but only for a leader that has just started, and only for chains that answered the election. It spares them refusals.
- **The heartbeat's `LogEnd` and `Applied`**, by which gateways of release 5 vouch to sequencers of release 5.

## What it costs

- Until `finish-upgrade` nobody is intact, and the gateways no longer vouch. So restarted sequencers then wait for a dead chain.
- If half of the chains are dead, even for long, a restart needs a waiver. A chain that had halted 25 s before used to be left out.
- Once all sequencers had restarted and pruned their logs, a returning chain's voucher could no longer be compared with them
  ([bug 4300](bugs/4300-a-late-witness-is-not-compared.md), since fixed).
