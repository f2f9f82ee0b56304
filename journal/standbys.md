# Standbys, and restarts without a pause

## The problem

A chain was one process. Its loss broke its open promises, and an upgrade paused it for 21 s.

## Two nodes that both seal

These choices come from reasoning. Only the last was built.

- **An elected sealer**, with a lease or an entry in settlement's log. It needs a timeout, a term and a hand-over, and a
  silent node costs that timeout. It would also add no safety: settlement already keeps the first block of each number,
  and a chain shows only what settlement has accepted.
- **A standby that follows the first node's log.** It would lack the last legs, and need the sequencers after all.
- **Both nodes get the legs, seal and post.** The same legs give the same block. A receipt leaves when either has
  acknowledged its legs, and the sequencers judge the chain by the better node. When one is lost, nothing is switched but
  the members' source for copies, and the gateways' for reads.

The last design has three difficulties.

- **The worse node could win.** A node whose link lags would seal a short block on time. So beside a twin, a node seals
  only what it knows to be complete: it has a leg of a later block, or a sequencer has said that the block is closed.
  Without sequencers, the nodes compare their last legs through settlement, and the one with fewer waits.
- **A node that was away cannot pull.** The book drops a leg once its block is final. A rebuild aims at one final block,
  and is behind again when it ends. So the node fetches just the missing blocks from the members, and appends them to its
  log.
- **Reads could go back**, from one node to the other. A floor in the gateway would not cover two gateways. Asking
  settlement for every read would stop reads in its elections. So a node asks its twin, and settlement only if the twin is
  silent.

## A chain without a standby

Networks of release 1 have none, and cannot get a new rule of the book before they are upgraded.

- **Go on promising while the chain is down.** Receipts would leave before their legs, or users could bet on a chain that
  does not come back.
- **Let the requests wait in the book.** That is a new rule, and the book holds only 8,192.
- **Hold them at the gateway, unsent.** This was built. A node that stops in good order says so, and the leader's
  heartbeats pass that on. A node of release 1 cannot say it, so every stop of one counts.

Opening the disk of a busy chain took 0.7 s of processor time, of which the checkpoint took 42% and the replay of the log
the rest. So a lone node saves a checkpoint before it stops.

## Measurements

All nodes shared 16 cores and one disk of a busy machine. Every audit was clean, and no promise broke.

| run | result |
| --- | --- |
| 25,000 requests a second with six standbys. Two kills, a pause of 8 s, an emptied disk and a lag of 3 s. | No refusal among 1,125,386 requests. The longest gap was 37 ms. Restarted nodes were ready after 0.8 to 1.1 s. |
| 15,000 a second, no standbys, five restarts of chains | No refusal among 599,821. A chain sealed again 0.39 to 0.69 s after SIGTERM. The slowest receipt took 625 ms. |
| The same at 40,000 a second, before the last checkpoint was added | Restarts took 0.7 to 2.8 s. The machine was overloaded before the first, and refused 18% in all, so the run says nothing of refusals. |

At 40,000 requests a second, on one virtual machine with 32 cores, each of these ran once. Again every audit was clean, and
no promise broke.

| run | most cores that the host withheld | result |
| --- | --- | --- |
| Six standbys, no fault, 20 s | 0 | p50 6.0 and p99 13.6 ms. The leader sent 3,042 bytes a request, against 2,330 without standbys. The chains took 3.3 cores, against 1.9. |
| `workloads/standby.json` | 13.2 | **1.8% were refused**, as `overloaded` and then `nonce_too_high`, and none as `chain_lagging`. The p99 was 373 ms, and the longest gap 113 ms. It is not known how much of that the host caused. |
| No standbys, five restarts of chains | 9.8 | No refusal among 1,599,998. A chain sealed again 0.28 to 0.95 s after SIGTERM. The slowest receipt took 691 ms. |

## The copies, weighed again

[A patch](copies-fewer.patch) for commit 3ea83565 lets two members copy each chain, or none. The load was 40,000 requests a
second for 20 s, on the same machine, without standbys.

| members that copy | members' writes, MB/s | p99 of receipts, ms | most cores withheld |
| --- | --- | --- | --- |
| three | 129, 130 | 35.5, 35.2 | 8.7, 8.7 |
| two | 99 | 32.3 | 7.8 |
| none | 37.5, 37.6 | 36.1, 16.0 | 9.1, 2.4 |

So the copies are 92 MB/s of the members' writes. The p99 followed the host, and these runs show no effect of the copies on
it, though they cannot rule out a small one. **The copies stay as they are.**

- **On the standby alone**, they would cost the members nothing. But a chain would then be lost with two disks of one
  owner, where today it takes three. And the loss of either node would stop finality, or leave one copy.
- **On two members**, the third would have to fetch every chain's history just when a zone has failed.

The bytes follow the load, and not the number of chains. The disk space and the fsyncs do grow with each chain, and were not
measured for 32.

## Wrong guesses

- That the sequencers' word on closed blocks would do after a long stop. It moves only with finality, so two nodes made up
  for a few seconds in each settlement block. The simulation found it.
- That a node with a cursor in a final block could not exist. The book told such a node that its next legs continued its
  stream.

## `pending` and a lost leg

The limit under G11 was examined, and is no wrong answer. `pending` is what follows if all promises are kept. The leader
learns of a lost leg with the chain's first answer after the seal. Until then it hears no node of the chain, and so sells
no promise there.

## How long a chain waits before it seals

A restarted chain waits until most sequencers have caught up and pinged it, and it has fetched the legs of its overdue
blocks. That lasts at most 15 s, and less if its own legs would miss their deadlines. But while no sequencer is current, it
never seals beyond its last leg. After a mere pause it waits up to 5 s for legs. If no sequencer can say that a block is
complete, a silent twin is awaited for half of the grace period, and [later for longer](same-blocks.md#splits).
