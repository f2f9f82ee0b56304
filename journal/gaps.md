# A long stop leaves a gap in a chain's slots

**Decided:** after a stop of over 1,500 slots, a chain's block numbers go on, and its seals move later. This holds.

## The problem

A chain gets no promises until its overdue blocks are final, and every missed slot was a block (bug 112). Six chains
with slots of 2 s make 3 blocks a second, and a day's stop cost 14 s. The 32 chains of many-chains.json make about 69
blocks a second, so by proportion a day would cost five minutes.

## Options

| option | cost of a day's stop, with 32 chains | why not |
| --- | --- | --- |
| Seal and record faster | at least 90 s, at 65,536 blocks in a settlement block (computed) | It still grows with the stop. |
| Record a run of empty blocks as one item | two passes of hashing, 14 s by an earlier measurement | It still grows, and every reader of the record changes. |
| Skip block numbers | constant | Ethereum's tools and go-ethereum need consecutive numbers. |
| **Keep the numbers, and move the times** | constant | Chosen. |

Only the last was built. In `TestChainsWithTheirOwnSlotsServeAfterAYearsStopAndThroughAFailover` the nodes start a year
after the genesis. The whole test, with its load, a failover and the audit, took 21 s on a busy machine.

## Who declares the gap

The first design let the record's rules declare it, from a settlement block's time. That has three faults. One leader of
settlement whose clock is years ahead would halt every chain for years. A dead chain would change the list of chains every
few minutes. And a chain might already have sealed the blocks that the rules then delay.

So the chain declares it, in `Header.DelayMs`, and the rules only adopt it. A block's hash depends on the header alone,
never on whether its reader knows of the gap. The rules adopt a delay only in whole minutes, and only if the block is not
then in the future. So a hostile chain can change the list once a minute at most, and harms only itself.

## What the gap must not delay

- Any block that can have been promised. `protocol.LastPromisable` bounds those, as it does for an override.
- Any block that the book has closed, because a closed block never opens again. The book used to close blocks by the
  chain's clock for as long as the chain was down. It now stops at `protocol.LastOpenable`. That also keeps a chain whose
  clock lies once from closing itself for good.
- Any block that a successor's predecessor can have promised. A successor that is made from an old backup therefore still
  seals the slots up to its own start.

The block before the gap may become final first, and the book then closes up to 35 s of what follows. So the gap leaves
at least that much to be made up. While settlement takes no blocks, a chain stops sealing after 1,500 slots, or that
backlog would grow with the outage too.

## What clients see

`keelhaul_network` counts the gaps into `offsetMs`, so the documented formula gives every coming seal, also to an old
client that reads the network again. Both clients also read `gaps`, for the seals of old receipts.

An old client that keeps running takes a gap for another network. The bound was five minutes at first, and now is that
only on an EVM chain ([bug 823](bugs/823-short-stop-ends-old-clients.md)).
