# The check of stalls

An independent check of [late entries](../late-entries.md), of sending legs before signing, and of incremental checkpoints, by someone who wrote none of them.

**In 42 million promises, nothing was lost, given twice or left unpaid. But 32 promises broke that nothing excuses**, in two events: see [what failed](#what-failed).
[The repeat](#the-repeat-after-the-last-fixes) saw both kinds again, and a third.

## What is promised

Everything in [the guarantees](../../docs/guarantees.md) that the recorder and the audit judge, as listed in [the last check](final.md), and now also:

| promise | result |
| --- | --- |
| A stall of all disks, of any length, breaks no promise | held: 0.3 to 20 s, also when a follower lost power meanwhile |
| Receipts come again within 1 s of a stall's end | held: within 0.3 s of the end of `fsfreeze` or the `stall` fault |
| A pause of all sequencers breaks no promise | **failed in 1 of 8 pauses** (failure 1) |
| The death of all sequencers breaks no promise whose receipt was held before it, or that was admitted after it | held in 46 deaths, once by only 3 ms |
| That death may break only what is unsigned | **failed in 1 of the 27 deaths that also dropped what waited in sockets** (failure 2) |
| The leader's death during a stall breaks only unsigned promises, and they are paid | held |
| The same request gets the same promise for 60 s, across any failover or restart | held: in I, K and the second J, 2,291 to 6,276 repeats spanned each death, the oldest at 60.0 s |
| A loss of power during a checkpoint or a fetch loses nothing | held |
| Service is back 3 s after all sequencers start | held: at most 2.0 s |
| A sequencer is ready in 3 s on its own disk | held: at most 2.2 s, but for one that had to wait 3.0 s for the others' stall to end |
| It is ready in 6 s on an empty disk | not measured alone: every fetch was interrupted. The last try took 5.5 and **8.9 s**, while all three restarted |

## The runs

[Schedules I to L](../../e2e/check/schedules/machines) ran on twelve 8-core virtual machines, with steady.json's 40,000 requests a second and the recorder's 1,000.
The machines talk through tunnels and their hosts are busy, so the median latency was 10 to 45 ms. Times are of these machines.
An aimed loss of power is a SIGSTOP at the chosen moment, followed within a second by the loss, or within five on a capped disk.

| run | commit | faults | promises | broken and paid | not excused |
| --- | --- | --- | --- | --- | --- |
| I | `e48fb40` | Disks frozen at many phases of the slot. All paused for 0.6, 3 and 9 s. All killed three times. | 8,868,422 | 1,728 | 0 |
| J | `e48fb40` | The leader, a follower and all lose power in a checkpoint, once on disks of 25 MiB/s. All lose it as they start. An empty follower loses it twice in a fetch and once on adopting, and then leads. All lose it during a fetch. | 8,668,228 | 5,943 | 0 |
| K | `a829612` | The leader, a follower and all lose power in a stall, injected or from a cap of 10 operations a second, and 10 ms after one. All vanish twice. | 7,545,615 | 10,910 | 0 |
| L | `a829612` | All vanish 25 times, 20 of them just as service resumes after a failover, a stall, a pause or a restart. | 8,142,898 | 66,619 | **32** |
| J again | `38b354e` | as J | 8,945,360 | 7,933 | 0 |

The recorder has a new rule: with `--sequencers-only`, a promise may break only if it was asked for before one of `--deaths`, and its receipt came after it.
A throwaway program held the load's broken promises against the same rule. Those that no client ever held could be placed only by their sequence numbers, and all lie at a death.
No replay of the record was run.

## What failed

1. **A pause of all three, in L from 184.8 to 186.3 s, broke 19 promises.** Their sequence numbers run from 5,518,577 to 5,518,600, and they were asked for in the last 10 ms before the pause.
   Their receipts came 70 to 100 ms after it, for blocks that had sealed during it, and over 100 ms before the next death. They were paid.
   This fits the window that [late entries](../late-entries.md) admits, between the leader's look at the clock and its write to the chains' sockets.
   That window also holds the book's work on the entry and a queue, so it is probably nearer a millisecond than tens of microseconds.
2. **When all vanished in L at 104.8 s, 0.35 s after service had resumed, 13 promises broke whose receipts had been signed and sent.** Their sequence numbers lie from 3,223,083 to 3,223,270,
   and they missed Quay and Tallis. Clients held them about 3 ms after the death, once the clocks are corrected, so the receipts had left the leader and the legs had not. They were paid.
   The cause is not established. A leg that is written to a socket survives the process but not the machine, and the leader also signs while a chain's stream is behind or its socket is full.
   In each case a receipt can be held before the death, and break.

The check's own faults:

3. **In the first J, two of the three gateways did not start**, because the last run still held their ports. One gateway carried the load, and next to no repeat spanned a death. So J ran again, unchanged.
4. **Until L, the machines' clocks were up to 40 ms apart**, and the rule was given the planned time of a death, or the time of the second of three.
   So it flagged 5 of the recorder's promises in the first J, and the load's 15 in I and 1,110 in J. All were asked for within 30 ms of the death, and have the dead leader's epoch and blocks that sealed while no sequencer served.
   K's times were given 30 ms late, and those of L and the second J 10 ms late, after the clocks had been set.
5. **The recorder was told of 10 outages in K, and the schedule has 11.** It failed "receipts resume within 3 s". Each of the 11 long gaps begins with a fault of all three disks or sequencers.
6. **The audit reported three gaps in I and three in K.** They are the frozen and capped disks of over 3 s, which [it cannot see](../../docs/bench.md).

## Three changes to tests, reviewed

| change | as strict as before? |
| --- | --- |
| `ffd24ea`: the audit counts a node with `stallInjected` as down | Yes, for all that is promised. It excuses only a gap, only while a majority is stalled or down, and only for the `stall` fault, as it did when bench itself injected that. In I it excused that fault, and still reported the frozen disks. It allows 3 s after a stall, where 1 s is wanted, and no unit test covers the new field. |
| `af1beee`: `TestAnOperatorsOrders` waits for pruning | Stricter. A new checkpoint did not prove that the pause had left the log. The loss of the segment does, and the test now also demands that the new machine installed a checkpoint. |
| `d7a6b51`: the schedules aim at the new checkpoints | No seed or limit moved, and `fetching` is a fair successor of the shortcut. But **`run.py`'s aim is weaker**. A checkpoint took seconds, and now shows for 50 to 57 ms. The script looks every 20 ms and then starts `keelhaul fault`, and nothing confirms that the kill came in time. Sending the signal from the script, and looking at the files afterwards, would. The limits are also still those of the old design: 16 and 20 s, and any miss near an outage. |

## The repeat after the last fixes

Another checker, who also wrote none of the code, played the schedules on `d7b8ede`, on the same kind of machines.
The clocks were set before each run and drifted apart by at most 5 ms, and the deaths' times were measured.
**Nothing was lost, given twice or left unpaid.** No replay of the record was run.

| run | promises | broken and paid | of those: by a pause | with legs in the kernel | by one sequencer's loss |
| --- | --- | --- | --- | --- | --- |
| K, mistimed | 8,230,378 | 5,144 | 0 | 0 | **367** |
| K | 8,038,250 | 4,973 | 0 | 0 | 0 |
| L | 7,675,154 | 82,417 | **62** | **63** | 0 |
| I, without the recorder | 8,833,869 | 299 | 0 | 0 | 0 |

All other breaks were in flight at a death. The recorder's other rules held, and the audit reported only the gaps of the capped and frozen disks.
In I the checker copied the recorder's file before it was complete, and so lost it. Only the load's history was judged there.
The three columns count receipts that came before the next death, or just after it. One that came after the restart counts as in flight.

- **The pause** was again the one from 184.8 to 186.3 s. The 62 promises lie from 5,129,828 to 5,130,120, and were asked for in the last 15 ms before it.
- **Legs in the kernel, now with a cause.** All vanished at 200.5 s, 0.4 s after service had resumed. Clients held the 63 receipts from 65 ms before the death, and all missed Otterby.
  This time the sockets were listed at each death. The leader's socket to Otterby held 512,513 unsent bytes, and had sent nothing for 84 ms. Its sockets to the other chains held none unsent.
  Otterby's receive window stood at 55,296 bytes, which is less than one of this network's large segments of 57,856, so TCP was probably waiting for it to open.
  The connection was new, and met the burst of requests that had waited. The leader signs once the kernel has the legs, as [the guarantees](../../docs/guarantees.md) admit.
- **The loss of the leader alone broke 367 promises, 1.1 s after a stall had ended.** The first K was played up to 20 s late from its second fault on, by the checker's mistake, which is why K ran again.
  So the leader fell silent just after a cap of 6 s and two hand-overs, in the burst that follows a stall. Its successor was elected after 194 ms, with a follower 28 entries behind, and served after 500 ms.
  The gap was 540 ms, and Almsgate sealed 300 ms into it. No client had held these receipts before. The guarantees ask that the election and delivery fit the cut-off, and here they did not.

**The aim of `run.py` at a checkpoint** now stops the sequencers, and kills them only if the checkpoint is still unfinished. On one such machine its lookup found all three, and `outages` passed the audit and the recorder.
The review added two things: the lookup fails unless it finds all three, and the second look waits until every thread has stopped, and not for 5 ms. In four trials of that, the checkpoint was still unfinished 0.3 s later.
So it hits a checkpoint more surely than the first design's aim did. It is weaker in one respect: that aim hit a checkpoint that wrote over an old file, and the streams had reused no segment by 70 s, when the aim's time ends.
