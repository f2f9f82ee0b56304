# An independent check of the write path and of lost anchors

The check took about 30 minutes, on one machine whose load was 130 to 280. **No number was signed twice, no receipt was lost while its disks were kept, and
no power cut needed an operator.** It found a slow failover ([3161](../bugs/3161-a-failover-makes-a-follower-fetch-its-checkpoint-twice.md), open)
and a flaw of the bench ([3160](../bugs/3160-a-fault-that-meets-a-dying-node-ends-the-run.md), fixed).

The anchor that carries nothing on a quick disk was reverted meanwhile. Rows marked † ran before that, at `b8eb161b`, and the others after it.

## What is promised

1. No number is given twice (G4), and a promise is on most disks and in their anchors before it is signed (G5).
2. Receipts survive the death of all sequencers, and an intact majority serves within 3 s (G22).
3. A failover takes at most 3 s, even if it needs a follower that is behind (G17).
4. One empty, old or damaged disk needs no operator. If most anchors are lost, the sequencers wait, and `keelhaul status` says what to do (G23, G35).
5. Nodes of releases 5 and 6 work together, and can go back until `finish-upgrade` (G30).

## Power cuts, audited by `keelhaul bench`

The fault `fsync` was drawn anew for each cut: absent, lasting, on one node, begun about 200 ms before, or ended within 30 ms of it. *Back* counts from the restart.

| Faults | Offered | Cuts | Back | Audit |
| --- | --- | --- | --- | --- |
| `power`, after which one sequencer stays off † | 1,500 | 8 | up to 2.5 s | clean |
| The same | 1,500 | 17 | 0.9 to 2.96 s | clean |
| The same | 40,000 | 6 | 1.1 to 2.4 s | clean |
| The same, with nodes built with `-race` | 600 | 6 | 1.4 to 1.9 s | clean, and no race |
| `power`, which also rewinds or wipes a sequencer † | 30,000, of which far less was served | 3 | 1.1 to 2.8 s | clean |
| `power`, which also wipes or corrupts one | 40,000 | 4 | 0.9 to 1.4 s | clean |
| **The device is cut**, after which one sequencer stays off | 20,000 | 8 | 0.9 to 1.8 s | clean |
| The same, with every second cut 0.1 to 1.2 s into the restart | 40,000 | 12 | 1.1 to 1.7 s | clean, and so is `e2e/check` |
| The device is cut while an emptied follower fetches a checkpoint, or just afterwards; all restart | 20,000 | 7 | 0.6 to 0.9 s | clean, and so is `e2e/check` |

The fault `power` keeps the names of files. So in the last three rows each sequencer's directory and each anchor had an ext4 of its own, on a loop device. All six were
shut down at once without a flush of their journals, and mounted again. Up to eight spare files were there. Two more runs † ended without an audit, over bug 3160.

`TestABusyReplicaIsIntactAfterEveryPowerCut` is new. It drops unsynced pages at random while groups overlap, files are filled and recycled, entries are replaced, and the
anchor carries or not. It passed some 270 lives †. It fails if the log is not synced, or if the anchor is not written, or written too early. It did not notice
an anchor that is not lowered.

## Lost machines, under 1,000 to 3,000 requests a second

| Case | Result |
| --- | --- |
| Two machines are lost beside a lagging third; also in a network of release 5, before and after `finish-upgrade` † | Stays down, also after a restart. Serves once one is put back. |
| The same while the third runs on †, or all three come from backups without anchors | Stays down until the override. |
| Two anchors are lost, or all three, or two of an override's log † | Stays down until the waiver. A cut just afterwards needs no second one. |
| Two machines are lost 0.3 or 0.8 s apart †; or one, beside a rolled-back directory | Stays down. Serves once one is put back. |
| An old clone with its anchor, beside a lagging replica | Stays down until the third is back. |
| Any one machine is lost as all are killed; two of five | Serves in 0.2 to 1.1 s. |
| Three of five | Stays down. Three intact ones serve alone. |
| A new network is killed around its first election, 22 times, without load | Serves within 1 s, with no waiver. |
| Only the anchors' volume is frozen, for 6.1 s | No receipt for 6.1 s. |
| All are killed five times in a mix with release 5 †; the sequencers go back and forth four times at 20,000, with spare files | Serves within 1.6 s. |

The audits of these found no other violation than gaps and, after the two overrides, five lost promises without a verdict. Their holders must claim those (G1), which
we did not try. The override of the backups also broke 32 promises, which were paid.

**Misses.** With four networks in one scheduling group, which served almost nothing before any fault, the loss of one machine took 13.8, 6.7 and 3.0 s, and a waiver 11.4 s.
With two networks on two cores, receipts came 2.8 s after the anchors thawed, and stopped again for 6.8 s, while the lead moved five times. The table has second runs of the
first and the last case, with more processor time. Starvation is the likely cause, and that is not proven.

## The rest

- The faults of `behind.json`, in two shorter runs with fewer accounts, left gaps of 0.3, 1.6 and **3.6 s**. The last is bug 3161.
- Five times, a sequencer's disk was left with 13 to 70 MiB at 20,000 a second. In four it stopped for lack of space, and in one that lasted for the 10 s.
  All were then killed, and it served with one other within 2.4 s. The audit was clean.
- The encoder gave the same bytes as that of `3f7daad9` for 126,000 random messages of all 42 kinds.
- The simulation passed 100 fresh seeds of the cores, and 24 of whole nodes. One of those showed the known bug 1599.

**Not covered:** other file systems than ext4, a device that tears a page or ignores a flush,
a live clone behind a partition, and EVM chains. The leader's new loop was only read in part, and run in all of the above.
