# One bad chain stops no other

**Decided:** restarted sequencers whose anchors are all intact do without silent chains, and believe a single chain as
far as its voucher goes. The vouchers hold. The trust in anchors was replaced; see [silent-witnesses.md](silent-witnesses.md).

## The problem

After a restart of most sequencers, every chain had to answer, and any one could stop the election by naming a later
promise (bug 36). With 32 teams one chain is nearly always down, so every power cut would have needed an override.

## Options

These were weighed by reasoning. The last was built for silence, and the second for lies.

1. **Override by itself** whenever a chain is silent or disagrees. It is safe against any rollback. But a plain power cut
   would then jump the sequence numbers, forget the answers to repeats, and close all chains for up to 45 s.
2. **Have chains prove their reports**, with a tag from the leader on each message of legs. That exposes a liar, but does
   nothing about silence, which is the common case.
3. **Let receipts wait for the anchors.** That makes the chains needless as witnesses, for one more fsync on every request.
4. **Trust the anchors as they are.** They did not exist when the bug was called impossible. They hold every promise but
   those of the last 50 ms, and settlement asks for statements every 20 ms.

## Vouchers

With the anchors alone, the sequencers had to ignore every single chain, and so also an honest one that was the only witness
of a rollback. So each message of legs has a voucher: an HMAC of its sequence number and basis.

- A signature, as members give for the record's height (bug 522), is too slow for every message. One for each heartbeat
  would miss the last 25 ms, which is half of just the time that the anchors miss.
- A key in the log would change its format, and go back with the disks. Each sequencer derives its own from its signing key.
  It tells the others with its testimony, for which the election waits anyway.
- The chain keeps only its last voucher, in a file of its own, so release 1 still reads its log. It writes that file every
  250 ms, and fsyncs it with each checkpoint.

A single chain therefore still proves less than it knows if it has just crashed, if it or the sender ran release 1, or if
the sender has since been removed or given another key. G35 states this.

## Other ways in which a chain could harm the rest

- A `Pong` could name any number of held blocks, which went into every entry and report. One that no sound chain could
  send is now ignored, so its chain counts as silent.
- An import clears the chain's table. With shared rows, that would walk every address of every chain. A table now moves
  to its next generation, and walks the rows only at every fifteenth clear.
- A chain that is down or unhealthy costs each entry one block window, and no entry is late on account of a closed one.
