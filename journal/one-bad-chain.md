# One bad chain stops no other

**Decided:** restarted sequencers whose anchors are all intact do without silent chains, and believe no single chain.
This holds.

## The problem

After a restart of most sequencers, every chain had to answer, and any one could stop the election by naming a later
promise (bug 36). With 32 teams one chain is nearly always down, so every power cut would have needed an override.

## Options

None of these costs time on the hot path except the third, so they were weighed by reasoning, and only the last was built.

1. **Override by itself** whenever a chain is silent or disagrees. It is safe against any rollback. But a plain power cut
   would then jump the sequence numbers, forget the answers to repeats, and close all chains for up to 45 s.
2. **Have chains prove their reports**, with a tag from the leader on each message of legs. That exposes a liar, but does
   nothing about silence, which is the common case. The tag would also have to be in every chain's log and copies.
3. **Let receipts wait for the anchors.** That makes the chains needless as witnesses, for one more fsync on every request.
4. **Trust the anchors as they are.** They did not exist when the bug was called impossible. They hold every promise but
   those of the last 50 ms, and settlement asks for statements every 20 ms.

## What the choice gives up

A wrong answer now needs all of these at once: every sequencer's disk that held a promise goes back; by less than the
anchors' lag, or with the anchors, against the manual; settlement has not got the statement; and at most one answering
chain has a leg of any lost promise. Before, that one chain would have kept the sequencers down. G35 states this.

A lost or empty anchor restores the old, strict rule, since a backup on new machines is just the case in which disks are
likely to be old. So does the agreement of two chains.

## Other ways in which a chain could harm the rest

- A `Pong` could name any number of held blocks, which went into every entry and report. One that no sound chain could
  send is now ignored, so its chain counts as silent.
- An import clears the chain's table. With shared rows, that would walk every address of every chain. A table now moves
  to its next generation, and walks the rows only at every fifteenth clear.
- A chain that is down or unhealthy costs each entry one block window, and no entry is late on account of a closed one.
