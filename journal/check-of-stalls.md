# The check of stalls

An independent check of [late entries](late-entries.md), of sending legs before signing, and of incremental checkpoints, by someone who wrote none of them.

**In 42 million promises, nothing was lost, given twice or left unpaid. But 32 promises broke that nothing excuses**, in two events: see [what failed](#what-failed).

## What is promised

Everything in [the guarantees](../docs/guarantees.md) that the recorder and the audit judge, as listed in [the last check](final.md), and now also:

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

[Schedules I to L](../e2e/check/schedules/machines) ran on twelve 8-core virtual machines, with steady.json's 40,000 requests a second and the recorder's 1,000.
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
   This fits the window that [late entries](late-entries.md) admits, between the leader's look at the clock and its write to the chains' sockets.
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
6. **The audit reported three gaps in I and three in K.** They are the frozen and capped disks of over 3 s, which [it cannot see](../docs/bench.md).

## Three changes to tests, reviewed

| change | as strict as before? |
| --- | --- |
| `ffd24ea`: the audit counts a node with `stallInjected` as down | Yes, for all that is promised. It excuses only a gap, only while a majority is stalled or down, and only for the `stall` fault, as it did when bench itself injected that. In I it excused that fault, and still reported the frozen disks. It allows 3 s after a stall, where 1 s is wanted, and no unit test covers the new field. |
| `af1beee`: `TestAnOperatorsOrders` waits for pruning | Stricter. A new checkpoint did not prove that the pause had left the log. The loss of the segment does, and the test now also demands that the new machine installed a checkpoint. |
| `d7a6b51`: the schedules aim at the new checkpoints | No seed or limit moved, and `fetching` is a fair successor of the shortcut. But **`run.py`'s aim is weaker**. A checkpoint took seconds, and now shows for 50 to 57 ms. The script looks every 20 ms and then starts `keelhaul fault`, and nothing confirms that the kill came in time. Sending the signal from the script, and looking at the files afterwards, would. The limits are also still those of the old design: 16 and 20 s, and any miss near an outage. |
