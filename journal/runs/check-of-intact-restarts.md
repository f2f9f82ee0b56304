# An independent check of the restart by an intact majority

The check took about 20 minutes, at `b38655e2`, and after the fix of bug 2720 where a row says so. All nodes were real processes on one
busy machine. It found bugs [2720](../bugs/2720-a-restart-lifts-the-stop-over-lost-history.md) and
[2721](../bugs/2721-a-zone-with-half-of-the-chains-keeps-a-restart-down.md). No number was signed twice outside the case that G35 excludes.

## What is promised

1. No number or position is given twice (G4), no receipted promise is lost (G22), and the record does not fork (G35).
2. An intact majority serves within 3 s, without one node of each role, a zone, or a third of the chains (G17, G22).
3. An old, empty, cut or replaced disk, or one without its anchor, does not count until it has caught up (G23).
4. A node that cannot write its anchor stops.
5. A witness that returns and knows better stops the network (G35).
6. `keelhaul status` says whom the network waits for, and what ends the wait.

## Under `keelhaul bench`

Every audit was clean, and no promise broke. *Back* is the time from the start of the processes to the first receipt, after the last cut of a row, which at times hit only one role.

| Faults | Rate | Power cuts | Back |
| --- | --- | --- | --- |
| `power.json`, shortened to 60 s, on 18 cores and a disk | 40,000 | 3 | 1.49, 1.34 and 1.61 s |
| Up to four cuts in a row at random moments, without a node of each role, a zone or two chains; three seeds | 1,500 | 44 | 16 of 18 under 3 s; **3.4 and 5.1 s** |
| Cuts that also empty, rewind or corrupt a sequencer and a member, without one chain; four seeds | 1,500 | 47 | 17 of 20 under 3 s; **3.3, 3.4 and 4.6 s** |
| Two sequencers and two members are cut beside a stalled, isolated or frozen third, without one chain; after the fix | 1,500 | 6 | 0.9 to 1.8 s |

The five misses came while up to seven networks shared seven cores. The two worst seeds were played again after the fix, but the machine's load
had then risen to 277. Nine of eleven were under 3 s, one took 3.1 s, and one 7.3 s, while the bench's own faults came up to 4 s late.
So starvation is the likely cause, and that is not proven.

## By scripts

These sent some ten requests a second, and compared the receipts' sequence numbers. Their times include the start of a client, on the
same crowded cores: most were 0.7 to 2.9 s, and four were 3.1 to 5.8 s. In the worst, the leader's log says `serving` after 1.3 s.

| Case | Result |
| --- | --- |
| Four and five voters; a voter that has missed an addition or a removal is needed; a cut just after a removal | Serves |
| An entry in `network.toml` whose node has never run | Serves. The manual said that it waits, and is corrected. |
| After a sequencer and a member have lost disk and anchor, and have caught up | Serves without another of each |
| After an override, a new settlement group, or a successor | Serves without a sequencer, a member and a chain |
| A successor's *first* start without a chain | Waits, and names the chain and `admin waive` |
| 20 restarts in a row beside a dead replica; a third replica in a crash loop | Serves |
| Mixed with release 5, also after a step back, with all nodes | Serves |
| A cut just after `finish-upgrade`, without a sequencer, a member and a chain | Serves |
| A damaged anchor, or an emptied directory, beside a dead replica; all sequencers emptied | Stays down |
| A replaced machine boots, or an old clone with its anchor, beside one replica that lags; after the fix | Stays down, and `status` says why |
| The anchors' volume is full | Small requests go on. A large one stops all three sequencers. They restart intact. |
| The anchors' volume is read-only | Stays down. Afterwards a majority is intact. |
| A second process is started by mistake under a running node's name | The first stays intact |
| All sequencers go back with their anchors, and the chain that knows is off | Three numbers are signed twice, as G35 allows. The chain's return stops them. **A restart lifted the stop** (2720). |
| Four chains in three zones, without the zone that has two | **Waits for a waiver** (2721). With standbys it serves. |

Seven older scripts hold: three about restarts beside dead nodes, one about a dead learner, and three about recoveries. That of bug 36 cannot take its snapshot,
as [witnesses.md](../witnesses.md) says. The last row but one plays its case.

**Not played:** a restart in the middle of a checkpoint's transfer, a live clone behind a partition, backups, EVM chains, and a rollback of
the members with their anchors, other than in their package's test.
