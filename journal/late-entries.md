# Late entries

## The problem

The leader chose an entry's blocks before the fsync, and nobody read a clock after it. When all three disks stood still for longer
than the cut-off, the entry committed, was signed, and its blocks had been sealed. An independent audit broke 56 of 4,840 promises with
six stalls, and a soak with no fault at all broke 591.

We extended the simulation first (`internal/testing/sim/stalls.go`). On the old code it failed as follows.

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
| A longer cut-off | Covers no stall that is longer still, and every user waits for it. |
| Decide the entry, but do not sign it | The promise exists in the book, so it goes to settlement, breaks and is paid. A repeat of the request gets it too. |
| Decide it, and undo it with a later entry | The book would need an undo of nonces, debits, gas and collateral. Followers may have sent its legs by then. |
| Each replica reads its own clock at the commit | Replicas would fork. |
| Two commits for every entry: order first, place second | Doubles the fsyncs on the way of every receipt. The second commit can stall too. |
| **Hold a committed entry until the leader says that it is on time, or places it anew** | Chosen. A timely entry costs the leader one reading of the clock. The followers decide one message later. |

The clock only chooses what the leader writes. What an entry comes to still follows from the log alone.

## What it took beyond the idea

- **A new leader cannot know what the last one signed.** So it keeps the blocks of the entries that it inherits, unless their leader has
  *resigned*: said up to which entry it decided. A leader that lives therefore costs no promise, if it can be heard within an election timeout of the
  stall's end. One that is still paused or cut off then cannot be told from a dead one, and no longer wait would change that.
- **Disks that are slow, and not stalled.** If every fsync takes 600 ms, the entry that places others anew is late too, for ever. So after a
  second late entry the leader closes blocks earlier, by one and a half commits, up to 1.5 s. Beyond that it refuses.
- **A suspended machine.** Linux's monotonic clock stands still during a suspension. The leader takes the longer of monotonic and wall time.

## What we got wrong

The first build passed the old scripts at once, and failed 27 of 3,000 seeds of the new ones, for two reasons.

1. **A report that had waited in a socket** (23 seeds of "all are paused", and some with a paused leader). Peers report a chain's clock, and we
   dated a report by when it was read. After a pause a report two seconds old looked fresh, so a late entry looked timely. A report is now also
   dated by the chain's own clock, as this replica last read it.
2. **A stall just after an election.** The new leader's first entry said "decide what I inherited as it stands", and then that entry
   stalled. By its commit the old leader had resigned, but the choice was in the log. Now the first entry says nothing, and the leader chooses
   after its commit. That also made the rule simpler: an entry may be placed anew if the leaders of all held entries have resigned.

Five planted bugs are each caught within 30 seeds: a late entry that keeps its blocks, a follower that decides alone, legs that leave after
their receipts, a resignation that lies, and one that is never sent.

The simulation cannot stop a process within one turn of its loop. A leader that is paused between reading the clock and writing the legs to
their sockets sends them late. We first took that for tens of microseconds. A review pointed out that it includes deciding the entry, so
at full load it is a good share of the leader's time. If only the leader is paused, its successor delivers those legs in time. If all
sequencers are, the promises of that entry break, unsigned, and are paid. [The measurements](runs/recovery-figures.md) have such pauses.
