# Permits, acknowledged legs and a longer cut-off

We had turned down three remedies for promises that break at a failover, each for its cost in speed. All three are now
in, with a fourth for a follower that is behind. This file says what each closes, and why the rest cannot be closed.

[absent-follower.md](absent-follower.md) later replaced the fourth, and [one-rule-for-sealing.md](one-rule-for-sealing.md) made the
chains wait after all.

## What was built

| remedy | what it closes | what it costs |
| --- | --- | --- |
| **A leader decides only with a permit from a majority.** A successor asks a majority how far they have permitted, and places the later entries anew. | The leader dies in a stall, or just after one (bugs 16 and 19). | One round trip between sequencers for each receipt, without an fsync, and four small messages for each entry. |
| **A leader signs only once the chains have acknowledged the legs.** | All sequencers vanish while legs are in the leader's sockets, or while the leader cannot reach a chain (bug 17). | One round trip to the slowest chain, which lets legs gather for 5 ms. When a chain falls silent, its last receipts wait for 300 ms. |
| **The cut-off margin is 500 ms** instead of 320. | An election and a commit that take between 270 and 450 ms (bug 16). | 180 ms more until the seal. |
| **Blocks close 3 s before their seal while a trusted follower is paused or catches up**, and the margin then eases off over 20 s. | The leader dies, and its successor waits for that follower (bug 15). | Up to 2.5 s more until the seal meanwhile. The blocks that close early stay partly empty. |

Two choices in the permits matter.

- **A permit is not a decision.** If followers decided on the leader's announcement, the announcement would bind, and a
  pause of the followers in that round trip would break promises that do not break today. So the leader checks the time
  again when it has the permit, and may still place the entry anew.
- **A permit is not written to disk.** A second fsync could stall just as the first can, and a leader that died in that
  stall would leave permitted entries behind again. A restarted replica answers as if it had permitted everything from
  before its start.

## What cannot be closed

The chains seal by their own clocks, and each by itself. So for every entry there is a last moment at which its blocks
can still be changed, and its legs reach the chains some time after that moment.

**A pause at the worst instant (bug 18).** A leg that has left for one chain cannot be called back, so that last moment
comes no later than the first write to a socket. Whatever the leader checks, it checks before that write. Pause all
sequencers between the check and the last of the writes, until the seal. The leader cannot tell this run from one
without a pause, so it has bound itself to the blocks; nobody else runs who could deliver; and the chain seals. Reading
the clock again before signing would not help: the promise is in the book, goes into the record, and is paid whether or
not it is signed. Nor can a promise be made to count only once its legs have arrived: a bundle's first leg may reach its
chain just before the pause, and then lands whatever the others do, so either it lands without a promise or the promise
breaks. That leaves chains that wait for the sequencers, which the next section tries. The instant is not short, because
it includes deciding the entry in the book.

**A death at the worst instant (bug 19).** Take two runs. In one the leader dies just before it decides a permitted
entry. In the other it dies just after it has sent that entry's legs to a chain. The survivors see the same in both, and
the chain may be slow to tell them, so they must keep the entry's blocks in both. If they then cannot act until the
seal, because all disks stall from that same instant or because all sequencers are dead, the first run breaks a promise
that nobody has signed. Permits shrink this from all that is in flight in a stall to the entries of one round trip. When
a majority of the sequencers dies, the permits are lost, and the case covers all that was in flight (bug 225). Permits
on disk would shrink that too, but would reopen the case of the stall, so we did not build them.

**A majority that restarts (bugs 19 and 225).** Sequencer C runs throughout, holds an entry, and has given no permit for
it. A and B come back after the seal, and B's log lacks the entry. In one run B was dead all along, and A never decided
the entry. In the other, A and B committed it, permitted it and signed it while C's messages were late, and B came back
on an old disk, which it must be allowed to do. C and the disks look the same in both, whatever is written to disk,
permits included. Placing the entry anew in the second run gives one sequence number to two promises, so its blocks must
be kept in both. The chains cannot settle it: that they lack the legs proves nothing, because a failing chain is not
waited for, a chain may lose its disk, and a decided promise goes to settlement whether or not its legs have arrived.

**A chain that is failing when all sequencers vanish (bug 17).** A receipt waits for its own chains alone (bug 226), for
up to `lag_limit`. Beyond that the chain gets no new promises. Its last receipts could be withheld for good, and their
clients told `outcome_unknown`. But those promises are in the book, and would break and be paid just the same. Their
clients would only lose the receipt, after every failure of a chain, and even if no sequencer ever failed. We chose to
give the receipt.

**A follower that is far behind (bug 15).** With three sequencers and the leader gone, nothing is durable until the
follower that is behind has written it, and it writes its log in order. The gap is then as long as that follower needs,
unless receipts are signed from one disk, against G5.

## Two attempts that failed

**Chains that wait.** Bugs 17, 18, 19, 32 and 225 all end with a chain that seals while the sequencers are away. So we
made a chain hold back its seal unless a majority of current sequencers, the leader among them, had pinged it in the
last 100 ms.

| the wait | in the simulation |
| --- | --- |
| At most half the grace period | A pause of 2 s inside a decision broke nothing. A pause beyond the limit broke promises as before. |
| Without a limit | A pause of 4 s broke nothing, and neither did the death of all sequencers. A pause beyond the grace period broke receipts that had been signed *before* it, because their blocks missed their deadlines. Those are honored today (G22). |

The second row shows that no rule for chains closes the case. When the deadline nears, the block holds one leg and lacks
another. Sealing breaks the second promise, and waiting breaks both. And either wait has a price that we may not pay.
The chains are independent, and seal a block every 2 s, even an empty one. With the wait, all six stand still whenever
the sequencers do. A chain also cannot tell absent sequencers from its own lag, so a lagging chain stopped sealing too.
That is a broken promise at every outage, to save a few promises that are paid.

**Permits that follow the log.** A replica gave a permit only for an entry on its own disk, and after a restart it
answered with the end of its log instead of its recovery barrier. That needs no second fsync, and passed the test of
bug 225. But it believes a restarted disk, which may be old or empty. In 16 of 1,000 seeds of `TestSeeds`, and 3 of
1,000 of `TestStalls`, all of the latter storms, replicas then held different books. Several gave one sequence number to
two promises. That is the second run of "A majority that restarts", above.
