# Settlement issues the sequencers' eras

Settlement keeps a counter of eras, the last override, and the last decision that leaves no statement. An override starts
an empty log. This replaces [the dated override](override.md).

## The problem

Raft needs each term to be used once. Sequencers on restored disks used terms again, so they compared books, times and
drafts to tell two histories apart. An override took its term from the date, and guessed which entries of the surviving log
had been signed. Eight bugs stayed open, most after several fixes: 146, 262, 287, 342, 390, 435, 437 and 488. Several of
their files proved that no fix existed while every other node could go back too. An independent review pointed out that
this premise ends once settlement is never restored.

## The options

| question | chosen | rejected, and why |
| --- | --- | --- |
| What names a history? | A counter | A random name does not say which history is later. A date needs a right clock. |
| To whom is an era issued? | To the set of all incarnations | To a candidate: it could use its era again after the other two had gone back. |
| When is an era taken? | At every unanimous election | Only at an override: a silent restore reuses terms (435). With that step switched off, four tests of lost histories fail. |
| What does a restart of all cost? | One commit of settlement | An override each time would end bugs 24 and 36, but a power cut would then break G6, G8 and G22. |
| Who may start the new log? | The processes that ran when it was ordered | Forced votes needed a best log, and rules against two overrides. A founder has simply forgotten nothing. |
| What do old disks give? | What `Entry.Decided` proves | Their whole log may hold requests that were never signed (262). |
| Where does a refusal wait? | In the gateway | In the leader: it does not know which requests were sent twice, and the repeats of a frame would have waited too. |
| How are accounts imported? | One message of 4,096 for each chain at a time | One transfer of all: see below. |
| How is an import known to be whole? | By the count of accounts | A digest costs a hash for each account. The accounts do not change meanwhile, so each one that arrives is right. |

Settlement holds the list of paused chains too. Without it, an empty log would undo every pause, which the old override
did only if the pause's entry was lost.

A chain's report that lies beyond the counter is false, unless settlement has gone back unnoticed. We first stayed down on
it always. An independent review showed that every later restart then needed another override (bug 670). So only a
network's first log stays down on it.

A new leader goes on with an import where the last one stopped, and a leg in a skipped block starts that chain's import
again. Old logs hand settlement their statements only until the first chain reopens.

## The import, measured

All 16 nodes ran on four cores of a busy machine. A scratch build made each of the six chains invent 5 million accounts.
The sequencers' disks were then emptied, and overridden. Each row is one run, and the first shared its cores with a second
such network.

| version | elections | chains reopened after | peak memory: sequencer, chain |
| --- | --- | --- | --- |
| One transfer, begun anew by each leader (818bb0a) | 15 | not within 150 s | 2,930 and 1,559 MiB |
| Chunks, once the skipped blocks are final | 0 | 65 s | 2,045 and 369 MiB |
| Chunks, while the skipped blocks pass | 0 | 36 s | 1,992 and 372 MiB |
| The same, with the leader killed after 18 s | that one | 36 s | 1,992 and 360 MiB |

The early import needed no new mechanism: the book already imports a chain again if a final block holds a leg that it did
not promise.

## On real processes, under a light load

One network went through a dated override at 818bb0a, the upgrade, power cuts, old, empty and put-back disks, and two new
overrides, one with a paused sequencer. Its 6,374 receipts had no conflict, and 5 were left for a claim. A pause outlived all
of it. Killed sequencers served again 0.26 s after their start, and all killed nodes after 1.9 s.

## What went wrong on the way

- The new log first began at term 0. The simulation showed falling epochs in 16 of 140 seeds.
- The second log of a process registered its metrics again, which stopped the node. And its leader refused the repeated
  order, so the command never saw it. The simulation of the cores saw neither; whole nodes showed both at once.
- The limit of 18 blocks assumed that a window opens only near the chain's clock. An undecided entry could move the book's
  first open block further, so the leader now counts those entries too.
- A founder trusted its own list of members ([bug 521](bugs/521-lone-replica-on-an-empty-disk.md)).

## Costs

The chains reopen after about 37 s instead of 23, and the last receipts before an override may need a claim. An upgraded
network's counter starts at 5,000,000,000, beyond any date that its sequencers believed, so its epochs have 16 digits. They
stay below 2^53.
