# The check of stalls

This is an independent check of [late entries](../late-entries.md), of [sending legs before signing](../legs-first.md),
and of [incremental checkpoints](../state-by-lifetime.md), by someone who wrote none of them. **In 42 million promises,
nothing was lost, promised twice or left unpaid. But 32 promises broke for which the guarantees give no excuse**, in two
events; see [what failed](#what-failed). [The repeat](#the-repeat-after-the-last-fixes) saw both kinds of event again,
and a third kind.

In this file, a *death* is the loss of all sequencers at once. Sequencers *vanish* when their death also drops the data
that was waiting in their sockets. The *recorder* is `e2e/check`, which sends requests of its own and checks the
answers.

## What is promised

The check covers everything in [the guarantees](../../docs/guarantees.md) that the recorder and the audit can judge, as
listed in [the last check of the first version](final.md). It also covers these new guarantees:

| guarantee | result |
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
| A sequencer is ready in 3 s on its own disk | held: at most 2.2 s, except for one that had to wait 3.0 s for the others' stall to end |
| It is ready in 6 s on an empty disk | not measured alone: every fetch was interrupted. The last try took 5.5 and **8.9 s**, while all three restarted |

## The runs

[Schedules I to L](../../e2e/check/schedules/machines) ran on twelve 8-core virtual machines, with steady.json's 40,000
requests a second and the recorder's 1,000. The machines communicate through tunnels and their hosts are busy, so the
median latency was 10 to 45 ms. All times were measured on these machines. To aim a loss of power at a chosen moment,
the check sends SIGSTOP at that moment. The loss of power follows within a second, or within five seconds on a disk
whose rate is capped.

| run | commit | faults | promises | broken and paid | not excused |
| --- | --- | --- | --- | --- | --- |
| I | `e48fb40` | Disks frozen at many phases of the slot. All paused for 0.6, 3 and 9 s. All killed three times. | 8,868,422 | 1,728 | 0 |
| J | `e48fb40` | The leader, a follower and all lose power in a checkpoint, once on disks of 25 MiB/s. All lose power as they start. An empty follower loses power twice while it fetches a checkpoint and once while it adopts one, and then leads. All lose power during a fetch. | 8,668,228 | 5,943 | 0 |
| K | `a829612` | The leader, a follower and all lose power in a stall, injected or from a cap of 10 operations a second, and 10 ms after one. All vanish twice. | 7,545,615 | 10,910 | 0 |
| L | `a829612` | All vanish 25 times, 20 of them just as service resumes after a failover, a stall, a pause or a restart. | 8,142,898 | 66,619 | **32** |
| J again | `38b354e` | as J | 8,945,360 | 7,933 | 0 |

The recorder has a new rule. With `--sequencers-only`, a promise may break only if it was requested before one of the
`--deaths`, and its receipt came after that death. A throwaway program checked the load's broken promises against the
same rule. Promises whose receipts no client ever held could be dated only by their sequence numbers, and all of them
lie at a death. We did not run a replay of the record.

## What failed

1. **A pause of all three sequencers, in L from 184.8 to 186.3 s, broke 19 promises.** Their sequence numbers run from
   5,518,577 to 5,518,600, and they were requested in the last 10 ms before the pause. Their receipts came 70 to 100 ms
   after the pause, and over 100 ms before the next death, for blocks that had been sealed during the pause. Their
   penalties were paid. This fits the interval that [late-entries.md](../late-entries.md) admits, between the leader's
   reading of the clock and its write to the chains' sockets. That interval also includes the book's work on the entry
   and a queue, so it is probably nearer to a millisecond than to tens of microseconds.
2. **When all sequencers vanished in L at 104.8 s, 0.35 s after service had resumed, 13 promises broke whose receipts
   had been signed and sent.** Their sequence numbers lie from 3,223,083 to 3,223,270, and their legs missed on the
   chains Quay and Tallis. After correcting the clocks, we found that clients held these receipts about 3 ms after the
   death. So the receipts had left the leader's machine and the legs had not. The penalties were paid. The cause is not
   established. A leg that has been written to a socket survives the loss of the process but not of the machine. The
   leader also signs while a chain's stream of legs is behind, or while the chain's socket is full. In each of those
   cases, a client can hold a receipt before the death, and the promise can still break.

The check also made mistakes of its own:

3. **In the first run of J, two of the three gateways did not start**, because the previous run still held their ports.
   One gateway carried the whole load, and almost no repeated request spanned a death. So J ran again, unchanged.
4. **Before L, the machines' clocks were up to 40 ms apart**, and the rule was given the planned time of a death, or the
   time at which the second of the three sequencers died. So the rule flagged 5 of the recorder's promises in the first
   J, and of the load's promises it flagged 15 in I and 1,110 in J. All of them were requested within 30 ms of the
   death, have the dead leader's epoch, and name blocks that were sealed while no sequencer served. The times of K's
   deaths were given 30 ms late. Those of L and of the second J were given 10 ms late, after the clocks had been set.
5. **The recorder was told of 10 outages in K, but the schedule has 11.** So the recorder failed the rule "receipts
   resume within 3 s". Each of the 11 long gaps begins with a fault of all three disks or all three sequencers.
6. **The audit reported three gaps in I and three in K.** They are the times when disks were frozen or capped for over
   3 s, which [the audit cannot see](../../docs/bench.md).

## Three changes to tests, reviewed

The question for each change was whether the test is as strict as before.

- **`ffd24ea`: the audit counts a node with `stallInjected` as down.** The audit is as strict, for all that is promised.
  It excuses only a gap, only while a majority is stalled or down, and only for the `stall` fault, as it did when the
  bench itself injected that fault. In I the audit excused that fault, and still reported the frozen disks. But the
  audit allows 3 s after a stall, where 1 s is wanted, and no unit test covers the new field.
- **`af1beee`: `TestAnOperatorsOrders` waits for pruning.** The test is stricter. A new checkpoint did not prove that
  the entry which paused a chain had left the log. The removal of the segment does prove that, and the test now also
  demands that the new machine installed a checkpoint.
- **`d7a6b51`: the schedules aim at the new checkpoints.** No seed or limit changed, and `fetching` is a fair successor
  of the old shortcut. But **`run.py` now aims less accurately**. A checkpoint used to take seconds, and is now visible
  for only 50 to 57 ms. The script looks every 20 ms and then starts `keelhaul fault`, and nothing confirms that the
  kill came in time. Sending the signal from the script itself, and looking at the files afterwards, would confirm it.
  The limits are also still those of the old design: 16 and 20 s, and any miss near an outage is excused.

## The repeat after the last fixes

Another checker, who also wrote none of the code, ran the schedules on `d7b8ede`, on the same kind of machines. The
clocks were set before each run and drifted apart by at most 5 ms, and the times of the deaths were measured. **Nothing
was lost, promised twice or left unpaid.** No replay of the record was run.

| run | promises | broken and paid | of those: by a pause | with legs in the kernel | by one sequencer's loss |
| --- | --- | --- | --- | --- | --- |
| K, mistimed | 8,230,378 | 5,144 | 0 | 0 | **367** |
| K | 8,038,250 | 4,973 | 0 | 0 | 0 |
| L | 7,675,154 | 82,417 | **62** | **63** | 0 |
| I, without the recorder | 8,833,869 | 299 | 0 | 0 | 0 |

All other broken promises were in flight at a death. The recorder's other rules held, and the audit reported only the
gaps of the capped and frozen disks. In I, the checker copied the recorder's file before that file was complete, and so
lost it. Only the load's history was judged in that run. The last three columns count receipts that came before the next
death, or just after it. A receipt that came after the restart counts as in flight.

- **The pause** was again the one from 184.8 to 186.3 s. The 62 promises have sequence numbers from 5,129,828 to
  5,130,120, and were requested in the last 15 ms before the pause.
- **Legs were lost in the kernel, and this time we know the cause.** All sequencers vanished at 200.5 s, 0.4 s after
  service had resumed. Clients held the 63 receipts from 65 ms before the death onwards, and all of those promises
  missed on the chain Otterby. This time the check listed the sockets at each death. The leader's socket to Otterby held
  512,513 unsent bytes, and had sent nothing for 84 ms. The leader's sockets to the other chains held no unsent bytes.
  Otterby's receive window stood at 55,296 bytes, which is less than one of this network's large segments of 57,856
  bytes, so TCP was probably waiting for the window to open. The connection was new, and was hit by the burst of
  requests that had been waiting. The leader signs once the kernel has the legs, as
  [the guarantees](../../docs/guarantees.md) admit.
- **The loss of the leader alone broke 367 promises, 1.1 s after a stall had ended.** By the checker's mistake, the
  faults of the first K came up to 20 s late from the second fault on, which is why K ran again. So the leader fell
  silent just after a cap on the disks of 6 s and two hand-overs, during the burst that follows a stall. Its successor
  was elected after 194 ms, with a follower 28 entries behind, and began to serve after 500 ms. The gap was 540 ms, and
  the chain Almsgate sealed a block 300 ms into the gap. No client had held these receipts before the gap. The
  guarantees require that the election and delivery fit within the cut-off, and here they did not.

**To aim at a checkpoint, `run.py`** now stops the sequencers, and kills them only if the checkpoint is still
unfinished. On one of these machines the script's lookup found all three processes, and the schedule `outages` passed
the audit and the recorder. The review added two things. The lookup fails unless it finds all three processes, and the
script looks at the files again only when every thread has stopped, instead of after 5 ms. In four trials of that, the
checkpoint was still unfinished 0.3 s later. So the script hits a checkpoint more surely than it did in the first
design. It is weaker in one respect. In the first design it hit a checkpoint that was overwriting an old file, whereas
the new checkpoint's files had reused no segment by 70 s, when the script stops aiming.
