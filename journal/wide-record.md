# A record for 300,000 promises a second

## The problem

A statement takes 115 bytes, and a block of the record took at most 32 MiB of them, once a second. That is 290,000
promises a second on any hardware. Reading the code for other such limits found three more:

- Settlement's leader fetched 1 MiB of statements, committed it, and only then asked again. At 300,000 a second that
  leaves 30 ms for both, and two of [our machines](machines.md) move 1 MiB in 8 to 16 ms.
- An entry took 256 KiB of the chains' blocks, or a quarter of their backlog. A block of 46 billion gas has 7.5 MB of
  hashes, so it took about a dozen commits, and each piece copied all those before it.
- A chain posted its block again after 400 ms, however large the block was.

## What we chose

| change | why not otherwise |
| --- | --- |
| A block holds 128 MiB of statements. | Blocks that come more often would shorten every deadline, since those count blocks. |
| The limit rises with the entry that may start release 3, or from a genesis of that release. | Members apply the limit as they apply an entry, so an older member would publish another block. Readers never checked it. |
| An answer holds 4 MiB. | A larger one keeps a sequencer's link busy for longer, and 4 MiB leaves 120 ms for a commit. |
| Behind a large entry, the leader asks for the next statements at once. | Several entries in flight would end the rule that each is built on committed state. |
| Such a question says `IsAhead`, and gets no jump. | A jump is relative to the number asked for. If the entry were lost, a late jump would skip its statements. |
| The sequencers' leader is asked only when a round of the others has brought nothing. | Staying with one follower would let a follower that falls behind hold up the record. |
| An entry takes as many bytes of blocks as it has of statements, and a post gets 3 µs more for each hash. | Fixed larger sizes would put megabyte writes in front of the sequencers' fsyncs under light load too. |

## What it gained

In a model with 35 MB of statements a second, links of 70 MB/s and commits of 80 ms, settlement stays 165 to 215 ms
behind, also with one sequencer dead (`TestSettlementKeepsUpWithASurgeOverSlowLinksAndSparesTheLeader`). Our first
version fetched 1.6 times what it needed: a late duplicate took the place of the one waiting answer, and the answer that
was asked ahead was dropped. Now the answer that starts later wins.

On separate machines the leader's part of the statements fell from 46% to between 4 and 17%.

**No real network has shown the record above 290,000**, because those machines' links gave out first. By their profiles
at 104,000 a second, a member's block writer takes 1.75 µs for a promise, an oracle 2.3 µs, and the busiest chain's event
loop 2.2 µs. Each of these is one goroutine, so the next ceilings behind the sequencers lie at 430,000 to 570,000.

## Sizes from a rate

`init --rate` multiplies what had to be raised by hand in [the earlier runs](scale.md). It writes plain keys, and no new
key `rate` from which nodes would derive them: the previous release refuses a key that it does not know, and an operator
can still change one size. The bench derives the same sizes from a workload's peak.

The bench has no shell on other hosts, so a test network's `POST /fault` can make a node kill itself. We rejected
recording a fault that somebody else is meant to inject: a report would show a fine gap for a fault that never came.
