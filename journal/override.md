# The disaster override

An override lets the operator resume service after a majority of the sequencers' disks is lost, without ever signing a
position or a sequence number twice. The override is encoded in the Raft term, and the book then imports each chain's
accounts whole. [Eras from settlement](eras.md) have since replaced this design.

## The problem

A majority of the sequencers' disks is lost or has been rolled back. Clients hold receipts that no log contains. The
operator must be able to go on, and still no position or sequence number may be signed twice.

## The first design: a flag on each replica

In the first design, the operator set a flag on each replica, and the override's log entry cleared the flag. A review
found that unsafe. A replica that the operator's request had missed could win an election with the votes of the replicas
that the request had reached, and would then serve without skipping any position. A follower that received the
override's entry inside a checkpoint kept its flag set. And replaying an older override cleared the flag of a new one.

## The choice: the term is the flag

An override moves a replica to the Raft term `unix time << 20`, which begins a new *era* of terms. Any candidate that
wins with that replica's vote has a term of that era. A leader whose book has seen no override of its era begins by
proposing one. The command force-trusts only a bare majority of the replicas, those with the best logs. If it
force-trusted more, two empty disks could outvote a full one.

| hard case | what happens |
| --- | --- |
| The survivor is a deposed leader, and its last entries contradict the lost log | The survivor cannot tell which entries were committed. The book drops every leg that is not final, never signs an earlier promise again, and imports each chain's own accounts once the closed blocks are final. |
| The chain has pruned the lost blocks, or has been rebuilt without their bodies | Only its accounts are needed. They enter the log in chunks of 4,096. |
| The missing replica returns | If it has applied what the others gave up, it stops and asks for an empty disk. Otherwise its log is overwritten. |
| A replica is missed, or the command dies half way | Any leader of the new era overrides. If none is elected, the operator runs the command again. |

## A second mistake: importing the lost transactions one by one

At first the book imported the lost transactions themselves. That needed transaction bodies, which a chain prunes within
minutes at full load, so a rehearsal left two chains closed for good. In addition, 11 of 100,000 simulated seeds ended
with wrong accounts, and all those that we looked at involved an override. We did not trace those seeds further, because
importing the chain's accounts whole removes both problems, with less code.

## Limits

- The operator must stop the replicas that cannot be reached. A majority that is still serving out of sight would go on
  signing.
- Each chain is closed to new promises until every block that may have been open is final, which takes about ten slots.
  Open promises whose legs had not reached their chain break, and their penalties are paid.
- A promise that neither settlement nor the surviving log holds is judged only when its holder claims it.
- A chain that has lost its own disk too stays closed, unless the surviving log has all of its final transactions.

The override is tested by `TestLostPromisesKeepTheSequencersDownUntilAnOverride` in `e2e`, and by the book's own tests.
