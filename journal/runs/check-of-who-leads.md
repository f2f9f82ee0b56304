# An independent check of who leads

The check read the rule of [the quickest leader](../quickest-leads.md), and played faults against it for about twenty minutes. It found
bugs 2820 to 2824, fixed the first two, and added to the causes of 2580 and 2581. Every audit and every judge of the simulation was clean.

## At 40,000 requests a second

One 32-core machine ran the code before and after the fix of bug 2820, in turn. The leader was 80 ms away for 5 s, the next one 150 ms for
6 s, and then a gateway 30 ms for 4 s. Last came 200,000 requests a second for 6 s. The host withheld cores in all runs, so none counts for latency.

| | before, 1 | 2 | 3 | after, 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Cores withheld | 3.9 | 16.2 | 5.5 | 14.6 | 6.8 | 17.3 |
| 80 ms: it made way | no | no | yes | yes | yes | yes |
| Refused, in thousands | 38 | 121 | 0 | 7 | 16 | 10 |
| 150 ms: it made way | no | no | no | yes | yes | yes |
| Refused, in thousands | 134 | 161 | 155 | 31 | 37 | 31 |
| The gateway: refused | 0 | 0 | 0 | 0 | 0 | 0 |
| The flood: changes of leader | 0 | 0 | 0 | 0 | 0 | 0 |
| Served a second, in thousands | 73 | 94 | 94 | 43 | 82 | 43 |

**The flood was served worse after the fix, and we did not show why.** The two bad runs waited 258 and 297 s for the host's processors,
against 21 to 165 s in the others. The fix changes only when the lead moves, and it did not move then. The first of those runs left 7,281
requests unanswered. A flood on a quiet host, after two hand-overs, would settle it.

## What held

| what was played | result |
| --- | --- |
| 28 random maps in the simulation, of 80 s each: three or five sequencers, several slow disks and links, or zones with a `lead_zone` | The lead moved at most once, and nothing was refused. |
| Two slow disks, among three and among five; a fault that is on and off for 2 s | One move each. Among three, only once a second disk was quick. |
| A follower stalls or dies just before the hand-over | One move, after 1.9 s among three, and 3.2 s among five. Nothing was refused. |
| The sequencer of the `lead_zone` is dead for 8 s | It took the lead 1.8 s after its start. Among five, the zone's other one did. |
| That sequencer pauses for 400 ms every 11 s | It wins the lead back each time, so the lead moves twice for each pause. Nothing was refused. |
| A network of 3f7daad9 with two sequencers and a gateway upgraded, at 2,000 a second | A starved leader, and one with fsyncs of 50 ms, made way for the other upgraded one. One request got `unavailable`. |
| At 2,000 a second: two slow members at once; a starved oracle or chain; a distant standby; a chain with fsyncs of 200 ms; 5% of loss at the leader | Nothing was refused, and the sequencers' lead stayed. By 2 s, the p99 was 14 to 27 ms, and 10 to 36 between the faults. |

On a host with a load of 130, at more requests than it could serve, the lead moved twice in 45 s for stalls of 4 and 11 ms that no fault had caused.

## Only read

A successor must be a voter, near the log's end, and fit, which needs its key. The Go client's pipeline has one batch under way for each chain, so a change of
gateway cannot reorder its nonces. A leader's removal during a hand-over, the SDK's changes of gateway, and crowds of real clients were not played.
