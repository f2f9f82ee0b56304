# The disaster override

**Problem.** A majority of the sequencers' disks is lost or has gone back. Clients hold receipts that no log knows. The
operator must be able to go on, and still no position or sequence number may be signed twice.

**First design: a flag on each replica,** cleared by the override's log entry. Review found it unsafe. A replica that
the order missed could win with the votes of those that it reached, and serve without skipping anything. A follower that
got the entry inside a checkpoint stayed armed, and a replay of an older override disarmed a new one.

**Choice: the term is the flag.** An override moves a replica to the term `unix time << 20`. Whoever wins with that
replica's vote has such a term, and a leader whose book has seen no override of that era begins with one. The command
vouches for a bare majority with the best logs, because with more, two empty disks could outvote a full one.

| hard case | what happens |
| --- | --- |
| The survivor is a deposed leader, and its last entries contradict the lost log | It cannot tell which were committed. The book drops every leg that is not final, never signs an earlier promise again, and takes each chain's own accounts once the closed blocks are final. |
| The chain has pruned the lost blocks, or has been rebuilt without their bodies | Only its accounts are needed. They enter the log in pieces of 4,096. |
| The missing replica returns | If it has applied what the others gave up, it stops and asks for an empty disk. Otherwise its log is overwritten. |
| A replica is missed, or the command dies half way | Any leader of the new era overrides. If none is elected, run it again. |

**Second mistake: adopting the lost transactions one by one.** It needed bodies that a chain prunes within minutes at
full load, so a rehearsal left two chains closed for good. And 11 of 100,000 simulated seeds ended with wrong accounts,
all in disasters as far as we looked. We did not trace those further, since taking the chain's accounts whole removes
both problems, with less code.

**Limits.**
- Stop the replicas that cannot be reached. A majority that still serves out of sight would go on signing.
- Each chain is closed until every block that may have been open is final: about ten slots. Open promises that had not
  reached their chain break, and are paid.
- A promise from before the override that settlement had not recorded is judged only when its holder claims it.
- A chain that has lost its own disk too has no accounts to give, and stays closed.
- The clock of the machine that gives the order must not be behind the date of an earlier override.

Tested by `TestLostPromisesKeepTheSequencersDownUntilAnOverride` in `e2e`, and by the book's own tests.
