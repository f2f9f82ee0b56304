# A follower's absence costs users nothing

## The problem

If the leader dies while a follower is behind, the successor can deliver the last legs only once that follower has caught
up (bug 15). So blocks closed 3 s before their seal whenever a follower was paused or behind, and eased back over 20 s.
Every absence paid for a second fault that seldom comes. On a chain that was 93% full, a pause of 3 s got 252 of 8,370
payments refused.

## The options

| option | verdict |
| --- | --- |
| Close blocks early. | The old design. It also left out followers that had just restarted, for the sake of G30. |
| The successor decides inherited entries with no commit of its own. | Unsafe, and not built. The old leader may hold an uncommitted entry that places them anew, and could still be elected with it. |
| The follower acknowledges new entries while it fetches old ones. | Not built. It alone would shorten the gap too. But it needs a log with a hole, which the release before cannot read, and new rules for votes, trust and membership, each of which bears on safety. |
| **A chain holds back its seal while such a failover is under way.** | Chosen. It changes nothing that is committed or decided, and costs only when both faults happen. |

[permits.md](permits.md) rejected chains that wait whenever they do not hear the sequencers. This wait is narrower. A
running sequencer must ask for it, which it does for at most 3 s, and only while it holds entries of a lost leader. No
leader may be vouching for the legs. A chain that hears nobody, or lags, still seals on time.

## Numbers

Real processes on a busy machine, one run each:

| run | result |
| --- | --- |
| A follower is paused for 3 s, on the chain that is 93% full. | 0 of 8,370 payments were refused, against 252. |
| At 40,000 requests a second on 16 cores, a follower is paused for 9.3 s. The leader is killed 150 ms after it resumes, and 50 ms before a cut-off. Twice. | Gaps of 1.4 and 1.6 s. None of 1,746,728 promises broke. |

## The cost

In such a failover, a block is sealed late, by up to 3 s or half of the grace period. The book does not know of the wait.
So it stops the senders of the late legs until that block is final (G13): 351 requests got `sender_recovering` in the
second run. The gap itself is as long as before.
