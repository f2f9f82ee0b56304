# Late entries

An entry is *late* if it commits so slowly that the blocks chosen for its requests may no longer be reachable. Replicas
therefore hold each committed entry undecided until the leader either confirms that it is on time or *places it anew*,
which gives it new block windows. A stalled disk then delays receipts but breaks no promise. This decision still holds.

## The problem

The leader chose an entry's blocks before the fsync, and no code read a clock after the fsync. When all three disks
stalled for longer than the cut-off, the entry still committed and its receipts were signed, although its blocks had
already been sealed. An independent audit broke 56 of 4,840 promises with six stalls, and a soak with no injected fault
at all broke 591.

We extended the simulation first (`internal/testing/sim/stalls.go`). The old code failed the new scripts as follows.

| script | seeds that failed |
| --- | --- |
| all disks stall | 610 of 664 |
| all disks are slow | 308 of 309 |
| a stall with a change of leader | 924 of 1,010 |
| the leader is killed in a stall | 17 of 313 |
| all are killed | 249 of 347 |
| all are paused | 342 of 346 |

## The options

| option | verdict |
| --- | --- |
| A longer cut-off | It does not cover a stall that is longer still, and every user waits longer. |
| Decide the entry, but do not sign it | The promise exists in the book, so it goes to settlement, breaks and is paid. A repeat of the request gets that promise too. |
| Decide it, and undo it with a later entry | The book would need an undo of nonces, debits, gas and collateral. Followers may have sent its legs by then. |
| Each replica reads its own clock at the commit | Replicas would diverge. |
| Two commits for every entry: order first, place second | Doubles the fsyncs on the hot path. The second commit can stall too. |
| **Hold a committed entry until the leader confirms that it is on time, or places it anew** | Chosen. A timely entry costs the leader one reading of the clock. The followers decide one message later. |

The leader's clock only influences what the leader writes to the log. The outcome of an entry still follows from the log
alone.

## What it took beyond the idea

- **A new leader cannot know what the previous leader signed.** So the new leader keeps the blocks of the entries that
  it inherits, unless the leader that proposed them has *resigned*, which means that it has announced up to which entry
  it decided. A leader that stays alive therefore costs no promise, provided that its messages arrive within an election
  timeout of the stall's end. A leader that is still paused or cut off by then cannot be told from a dead one, and
  waiting longer would not change that.
- **Disks can be slow without being stalled.** If every fsync takes 600 ms, the entry that places other entries anew is
  itself late, and so on for ever. So after a second late entry, the leader closes blocks earlier, by one and a half
  times the duration of a commit, up to 1.5 s. Beyond that, the leader refuses requests.
- **A machine can be suspended.** Linux's monotonic clock does not advance during a suspension. The leader therefore
  takes the longer of the elapsed monotonic time and the elapsed wall time.

## What we got wrong

The first build passed the old scripts at once, but failed 27 of 3,000 seeds of the new scripts, for two reasons.

1. **A chain status report had waited in a socket** (23 seeds of "all are paused", and some seeds with a paused leader).
   Replicas report each chain's clock to each other, and we dated a report by the time at which it was read. After a
   pause, a report that was two seconds old looked fresh, so a late entry looked timely. A replica now also dates a
   report by the chain's own clock, as that replica last read it.
2. **A stall came just after an election.** The new leader's first entry meant "decide the inherited entries with the
   blocks that they have", and then that first entry stalled. By the time that it committed, the old leader had
   resigned, but the choice was already in the log. Now the first entry makes no choice, and the leader chooses after
   that entry has committed. This also made the rule simpler: an entry may be placed anew if the leaders of all held
   entries have resigned.

We planted five bugs, and the simulation catches each within 30 seeds: a late entry that keeps its blocks, a follower
that decides without the leader's confirmation, legs that leave after their receipts, a resignation that lies, and a
resignation that is never sent.

## What is left

The simulation cannot stop a process in the middle of one iteration of its event loop. A leader that is paused between
reading the clock and writing the legs to their sockets sends those legs late. We first thought that this interval
lasted tens of microseconds. A review pointed out that it includes deciding the entry, so at full load it is a good
share of the leader's time. If only the leader is paused, its successor delivers those legs in time. If all sequencers
are paused, the promises of that entry break without having been signed, and their penalties are paid.
[The measurements](runs/recovery-figures.md) include such pauses.
