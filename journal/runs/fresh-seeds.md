# An independent check with fresh seeds, and a review of successors

It played 2,141 seeds of the [simulation of whole nodes](../whole-nodes.md), of which about 120 were not fresh, and
read the code of successors. It found bugs 700 and 701, and the cause of bug 600. All three are fixed.

## The seeds

Over three quarters played the script of disasters. *Aimed* runs used a copy of that script which takes a snapshot under
load, and then harms the disks of all members and most chains, but not those of the oracles. Their judge never excused an
honored verdict on an undone block.

| code | script | seeds | successors | failed | cause |
| --- | --- | --- | --- | --- | --- |
| `7293d18` | as it is | 428 | 72 | 1 | bug 701 |
| `bce5acb` | aimed | 43 | 41 | 4 | 2 show bug 700, and 2 list too few missed legs; all 4 pass with its fix |
| `c7aed5e`, with 700 fixed | aimed | 406 | 397 | 7 | the judge: a verdict that stands |
| `b1e8136`, with 701 fixed | as it is | 419 | 101 | 0 | |
| `b1e8136` | aimed | 319 | 278 | 8 | the judge: a verdict that stands |
| `30dcc16`, with 600 fixed | as it is | 306 | 94 | 1 | the judge: a late `sender_recovering` |
| `30dcc16` | aimed | 220 | 223 | 0 | |

One more seed, 187, ended at the limit of bug 442. No failure came from the simulated kernel, and none showed a double
payment.

## Earlier failures

Seeds 70295, 70327, 71068, 6011 and 6039 had failed on earlier code. They pass at `7293d18`, which proves nothing, because
a seed replays only on the same code. Seed 70295 had the symptom of bug 700. The other four remain undiagnosed.

## The judge's excuses

| excuse | allowed by |
| --- | --- |
| An honored verdict stands although a successor undid its block. | **Nothing.** It would hide most cases of bug 700, and is gone. |
| Any break before a successor is allowed on a chain that lost data. | Too wide. It now also needs the loss of most members' data. |
| A story in which no disk has some block is not judged. | Too wide. Its ledger is now judged. This hit 1 story. |
| A chain lacks a block of which every copy may be lost. | G23 |
| A chain that lost its disk knows no hash of a pruned block. | G40 |
| A successor answers `pruned` to a claim whose block may be lost. | G1 |
| A wallet waits for a missing nonce, and the refusal counts as service. | G10, G12 |

The check added three itself, so they need another reader:

- A verdict that has paid in full keeps its list of missed legs, even if a successor undoes another leg. The
  [manual](../../docs/recovery.md#successors) says that verdicts stand.
- After a chain's outage, a sender may get `sender_recovering` until its legs are final (G13), also in a wait that begins
  once the chain serves others again. Seed 9500519 waited for 2.6 s, with settlement blocks of 3 s.
- A damaged node may answer `pruned` if every member has lost data, and one of them a part of its record (bug 442). This
  replaces the excuse for bug 600, and ends the story as that did.

Two weaknesses remain. The judge takes a successor's word that an old promise's block was final too late. And if a request
once went unanswered before a successor, its sender may be paid one penalty more than the verdicts show.
