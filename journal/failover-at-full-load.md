# A failover and a restart wait for nothing that they do not need

[Release 2](runs/figures-of-release-2.md) left a gap of 251 ms after a silent leader, and took 4.8 s to serve after the
last outage of the schedule `outages`. Neither cause was known. "Quiet" below is a virtual machine with 32 cores that did
nothing else. "Busy" is 16 cores of a shared one. Every audit that is quoted was clean.

## A new leader gets the backlog at a pace

A probe logged the stages of each epoch's first answer. The successor served 132 to 147 ms after the fault, at 20,000
requests a second. But the gateways then sent it all that had waited, and it parsed, wrote and checked that before it
answered the oldest request. Until the first answer, a gateway now sends one frame every 10 ms.

| busy, 35,000 a second, five silent faults each | from the first frame to its answer, ms | gaps, ms |
| --- | --- | --- |
| all at once | 40, 145, 138, 51, 56 | 169, 344, 292, 176, 201 |
| **paced** | 15, 10, 18, 14, 15 | 166, 136, 150, 158, 144 |

Two options were not built. A send window that starts small would grow too slowly over distant links or slow disks. A
shorter election timeout would cause needless elections.

## At the peak

A trace of each stage, at 70,000 a second on 18 busy cores, gave gaps of 60 and 59 ms after a kill, and 169 after a pause. The first was 7 ms of
election, 23 for the new leader's first entry, 14 to check and decide the inherited ones, and 17 to the first answer. No stage waits for a timer,
apart from the 120 ms of silence.

One run at 80,000 a second on 32 cores, with 1.2 withheld, had a calm p50 of 15 ms. After the kill, that second's p99 was 61 ms, the next one's 15, and
nothing was refused. **The pause left a gap of 310 ms, and the network then refused 5% of the run, over eight seconds.** We did not find out why. The
rebuilding of a follower fell into that time. That of a member did not change the p99 for 6 s.

## A restart of everything

Service needs, in turn: every sequencer, member and chain loaded, the members' election, an era, and the sequencers'
election. Three things were in the way.

| cause | remedy | effect |
| --- | --- | --- |
| A member judged 15 to 30 blocks again, at 55 ms each. | A busy record is saved every four blocks, whenever the last write has ended. | Opening it took 1.1 to 1.6 s (busy). The members now load in 0.8 to 0.9 s from their start (quiet). |
| A replica that started early had backed off (bug 993). | The back-off ends when the last voter is heard. | In a test of 13 delays, 10 elections took over 0.6 s, and now none does. |
| Three members read all their copies of the chains, from the disk of the other nodes. | They read them after the elections, one chain at a time. New blocks are taken at once, as before. | See below. |

We first blamed only the first two. With both mended, `outages` was worse than before, at **8.4 s**: the page cache had
meanwhile been given less of the copies. The members were up in 0.9 s, but two sequencers took 3.7 and 4.5 s to load where
the third took 1.3, the chain took 6 s, and the election ended only with the reading. Merely putting that reading off then
stalled the logs' fsyncs for up to 1.1 s (busy), which is why the chains take turns.

A log that is opened from its index alone, and checked as it is read, would remove the reading. It was not built: the
store of blocks also reads each record's head at a start.

## Clients of a silent gateway

Each client sent one request after another to a running network, whose first gateway was paused three times. The longest
sends took 366, 361 and 359 ms in Go, and 400, 388 and 383 ms in TypeScript. None of 2,573 failed.

## Quiet runs at 40,000 requests a second

| run | seed | result |
| --- | --- | --- |
| `workloads/zone.json` | 26103 | None of 2,800,867 requests was refused, and nothing broke. The gaps were 149 ms after silence and 48 ms after the crash. The slowest request took 499 ms. |
| Two sequencers are added, and two leaders removed. Then the same with members. | 26104 | None of 1,997,710 was refused, and nothing broke. The p99 was 16.4 ms, and the longest gap 40 ms. An addition took 3.3 to 5.6 s, and a removal under 1 s. |
| `outages`, before the copies waited | its own | **Failed** G22 (8.4 s), G23 (6.4 s) and G41 (18.8 ms), with up to 2 cores stolen. |
| `outages`, after that | its own | Service was back in **2.0 s**, and G22 and G23 held. It **failed** G41 (36.5 ms), with up to 5 cores stolen. The members were ready only after 9.7 s, when they had read their copies. |
| 30 s of `workloads/failover.json`'s load, with six pauses and isolations of the leader | 26203 | The gaps were 168, 149, 144, 139, 144 and 149 ms. Nothing was refused or broken. |

## G41 in the schedules

We guessed that the recorder's reading of every block through a gateway raised the p99. So we ran only the calm phase,
once each, with at most 0.3 cores stolen. The p99 was 11.6 ms without the recorder, 12.4 ms with its readers, and 12.6 ms
with all of it on eight cores that the sequencers do not use. So the guess was wrong. In the two failed runs above, the
machine's processors waited 37 and 276 s for the host, and the p99 rose with that. Stolen time is thus the likely cause,
but the whole recorder was not tried unpinned on a quiet host. **No schedule has passed whole since these changes**, and
`single`, `combined` and `restarts` were not played.

Bug 15's gap is unchanged. It needs a log with a hole; see [absent-follower.md](absent-follower.md).
