# The independent check

Someone who wrote none of the system listed [its promises](../docs/guarantees.md), and wrote [`e2e/check`](../e2e/check)
from the public documents. Its clients send about 350 requests a second, with repeats at the other gateway, rivals for one
nonce, and queries of receipts, nonces and verdicts. Its test doctors a real record in 22 ways, and each is caught.

**Commit 759ca0e**, one run of each schedule, beside `keelhaul bench` with steady.json's traffic at 40,000 requests a second.
Ten virtual machines ran the nodes: one for each sequencer, gateway and settlement member, and two for the chains. Two more
made the load, and one recorded. Their network goes through tunnels, and their speed varies. A power loss drops unsynced writes.

## Promises

Schedule A strikes one sequencer at a time, and the clocks. B has the outages and the combined faults.

| promise | times tested by the check, A + B | violations |
| --- | --- | --- |
| A receipt verifies, and has the right legs and penalty | 208,716 + 205,614 | 0 |
| Honored or paid: judged once, rightly, in the block in which it is due | 67,486 + 67,305 promises | 0 |
| A broken promise is paid in full, once | 0 + 31 promises, and every sender's balance at both oracles | 0 |
| No position or sequence number twice | 179,251 + 178,500 | 0 |
| Promise order, and rising epochs | 246,737 + 245,805 | 0 |
| The same request gets the same promise | 36,867 + 36,870 | 0 |
| A refusal leaves no trace | 29,044 + 32,368 | 0 |
| The pending nonce counts every promise | 32,015 + 31,170 | 0 |
| A transaction lands only at its place, and is charged once | 223,982 + 222,752 | 0 |
| No block is overbooked | 738 + 842 blocks | 0 |
| Chains and settlement members show one history | 2,459 + 2,735 | 0 |
| Oracles agree; collateral is conserved | 492 + 526 each | 0 |
| Receipts resume within 3 s | every gap | 0, but for the two losses of all sequencers |
| `keelhaul audit`, on the load's own history | 9,504,919 + 9,622,106 promises | clean |

## Faults

A gap is a time without a new promise, as the check saw it; it lists those over 250 ms. Broken counts all clients' promises.

| | fault | gap, ms | broken |
| --- | --- | --- | --- |
| A | Power loss of the leader | 284 | 0 |
| A | The leader cut off from all nodes for 6 s | 283 | 0 |
| A | One way: nobody hears the leader | 288 | 0 |
| A | One way: the leader does not hear its followers | 324 | 0 |
| A | 5% of the leader's packets lost for 10 s; p99 rose to 51 ms | none | 0 |
| A | The leader's disk at 3 MiB/s for 10 s; it handed over | none | 0 |
| A | Sequencers' clocks at -4, +1 and +6 s, a gateway's at +5 s, and then power loss of the leader | 276 | 0 |
| A | Three chains' clock stepped +3 s and back, then the others' -3 s and back; 45,448 refusals | none | 0 |
| B | Power loss of all sequencers, restarted after 3 s | 6,154, then 478 | 759 |
| B | Power loss of three chains' machine for 5 s; they were refused for about 6 s | none | 0 |
| B | Power loss of all of settlement for 5 s | none | 0 |
| B | The leader cut off from the chains, and power loss of a follower | none | 0 |
| B | Power loss of the leader, three chains and a gateway, within 2 s | 279 | 0 |
| B | Power loss of every node within 3 s, each restarted 6 to 7 s later | 22,104 | 2,065 |
| B | The leader's machine destroyed, and replaced at another address; trusted 19.6 s after its start | 273 | 0 |
| B | Then power loss of the leader, so that the majority needs the new machine | 272, **then 537** | 0 |

## What fell short

- **A second gap of 537 ms**, over the 500 ms that we aim at, came 1.5 s after the last failover, with two replicas up.
  No fsync took over 40 ms. We then left one replica down for 96 s at full load (3,748,778 promises, none broken, check and
  audit clean), with a probe on the leader. There was no such gap under load. But just before the load, the idle leader's
  `/status` took 521 ms while its `/healthz` answered at once: its event loop stood still, and not the network. **The cause is
  open.** It was the same machine both times, so that may be at fault. A stall of this length uses up the whole cut-off.
- **After the loss of every node, service came back 15 s after the sequencers started**: 5 s to load a checkpoint, 1 s to
  elect and 9 s to apply 35,000 entries. The operator's guide names no time. In all of B, 35,694 requests went unanswered.
- **The new sequencer took 19.6 s of its 20**, after three minutes of load.
- **p99 was 44 ms over all of A**, and 8 to 20 ms in most 2 s windows without a fault. Three windows with no failover had 210 to 400 ms.
  In B and in the last run, one window each had 1.3 s while other receipts flowed, as when a load machine's tunnel drops packets.

The machine was replaced with `keelhaul admin replace` on each host's copy of the configuration. The guide's `ship`, with ssh and
systemd, was not run. Overload, the override, damaged disks and a lying operator were not part of this check.

## Tests that were changed after they failed

| change | judgement |
| --- | --- |
| The book's override test adopts from position 0 | Right: the book now disowns what is not final. It asserts more than before. |
| The full-disk test accepts payment for the request in flight | Right, since two of three replicas are gone. But it no longer looked at the chain. Now a leg that landed must be honored, and one that missed paid. |
| The override test awaits only the sequencers | Too loose: only gateways cannot be ready. It awaits all others again. |
| It excuses refused duplicates, and unjudged promises | Right in kind, but it excused any number, at any time. Now a duplicate must span an override, and no more may be unjudged than were made between the last recorded promise and an override. |
| The forwarder's tests pin the window at 2 frames | Right for the scripted ones. But no forwarder test ran the shipped 16, so the randomized one now runs its seeds with both. |
| The gateway's test expects 3 decode samples | Right, and as strict: a malformed request never reaches the timed step, and is still counted. |
