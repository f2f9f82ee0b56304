# An independent check of shared work, overload and crowds

Real processes ran on one busy machine, so no latency here is a figure. Three judges watched: the bench's audit, `e2e/check`,
and two raw readers of the `sequenced` stream, whose events were compared with each other and with the receipts that clients held.

## Followers that share the work (G1 to G11, G17 to G23, G53)

`share_mib_per_second` was lowered, and `keelhaul_sequencer_sharing` was read before each fault. The leader and a follower were
killed, paused, cut off from the chains or their peers, stalled and wiped. So were pairs of nodes, and all sequencers were
stalled and killed.

| network | requests a second | level | episodes | receipts | broken |
| --- | --- | --- | --- | --- | --- |
| 3 sequencers | 600 | 2 | 20 | 48,381 | 2 |
| 5 sequencers and standbys, two runs | 600 | 2 | 60 | 167,637 | 12 |
| 3 sequencers and standbys | 150 and 1,500 in turn | 0 and 1 | 23 | 56,077 | 0 |
| 5 sequencers | 12,000 | 1 | 7 | 333,783 | 69 |
| 3 sequencers | 25,000 | 1 | 7 | 837,267 | 421 |
| 3 sequencers, only the leader fails, no readers, four runs | 29,000 to 40,000 | 1 | 16 | 3,001,823 | 0 |

Every audit was clean, and no stream had a hole, a repeat or a difference. At 25,000 the readers were too slow, and read only
the first 38%. Each broken promise was in flight when all sequencers died, and was paid
([bug 19](../bugs/019-born-broken-after-a-death.md)). In the two quietest runs, at 29,000, the longest gap was 153 ms and nothing
was refused. One more run failed its audit with a gap of 15 s, which we put down to the bench
([bug 1070](../bugs/1070-bench-blames-gateways-for-its-own-lag.md)).

## Upgrades

A network of release 2 was upgraded node by node, taken back, upgraded again with some nodes killed, and finished. Sharing began
only then. The first run shared one scheduling group among all nodes on a host with a load of 200, and had gaps of up to 15 s
and no other violation. With a group for each node, as `keelhaul up` gives, there were 92,754 receipts, a longest gap of 310 ms,
35 refusals as `chain_lagging` and one as `unavailable`. No promise broke in either run.

Networks of 818bb0a and releases 1 and 2 were killed at 1,500 requests a second, opened, finished and given four more faults.
Their own benches ran on throughout, and found no violation in 205,582 receipts.

## The gateway (G10, G12, G16, G57)

Each of 1.8 million calls was looked for in the stream. Twelve senders pipelined up to 300 nonces over WebSockets and HTTP.

- In three floods of 70,000 a second, with the gateway or the sequencers on one core and once a leader killed, no refused
  request was promised and none overtook another. A light client was never refused, and in the third second after a flood its
  median was 6 to 46 ms, against 6 to 39 ms before.
- A crowd of 3,200 idle connections at a limit of 1,000 closed no active one. At a limit of 200, where no idle one was a second
  old, active ones were closed too. The calls that this left unanswered had no effect.
- With a stall as well, calls that had started lost their answers ([bug 1071](../bugs/1071-too-many-closing-connections-lose-answers.md)).

## The tests of overload

`TestInOverloadTheFloodIsRefusedAndOthersAreServed` failed once in 12 runs on two shared cores. Its only violation was a gap of
3.09 s. Two requests were unanswered after 10 s, the bench itself sent up to 5.8 s late, and no promise broke. In five runs whose
nodes were paused for 3.2 s during the flood, every audit was clean. About 125 light requests were refused in each, as many as
had waited for over 2 s.

Under the race detector that test passed with a queue that never refuses, because it counted requests that were refused unparsed.
It now counts those only there, since in one run without them no queue formed in 90 s. Without the race detector it then passed
8 of 8 runs on two cores, and failed with such a queue.

The model's bounds on what is served are stricter than the 80% of G16. But no case of a flood checked that all is normal 2 s
later, and that of large requests did not check the 80%. They do now. The model's light clients wait up to 333 ms, and real ones
had medians of 120 to 390 ms beside starved sequencers, so G16 no longer promises them 100 ms there.

## Repeated at 63ce0d0b

The rolling upgrade and the way back refused nothing, with 51,535 receipts and a longest gap of 147 ms. Seven faults of one
sequencer at 20,000 a second broke none of 873,539 promises, and both streams were whole. The longest gap was 233 ms. The host
was short of cores: 2,859 requests were refused as overloaded, and the wiped sequencer took 9.4 s to be ready.

## Not tried

Sharing at the default threshold, which 16 busy cores did not reach; full or slow links; a loss of power; false frames; TLS; API keys.
