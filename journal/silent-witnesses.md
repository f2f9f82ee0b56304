# A silent witness may know more

**Decided:** restarted replicas pass over a witness only with a proof that it cannot matter, or on a waiver. No
signature leaves before an anchor has its promise. That still holds without an intact majority; [witnesses.md](witnesses.md) has the rest.

## The problem

Members passed over a witness after 3 s (bug 522), and sequencers after 1 s (bug 36). Receipts were up to 50 ms ahead of all
anchors (bug 690). In each case a rollback went unnoticed.

## Sequencers and a silent chain

| Option | Verdict |
| --- | --- |
| Wait for every chain, until a waiver | Built first. It is safe, but any restart of all sequencers beside a dead chain then needs the operator, against G26. |
| Skip the numbers and blocks that the chain could hold | Not built. The archive, the stream and settlement allow a gap only between two logs, so this is an override, which closes all chains for up to 45 s. |
| **Ask the gateways, and else wait** | Chosen. |

Every signature leaves through a gateway. Each gateway keeps in memory the latest entry that came with any answer, heartbeat or
transfer. Once it has had a heartbeat from most sequencers, that covers its earlier processes too. If the log reaches that
entry for every gateway, a chain can know only of promises that nobody holds. This also replaced the rules that two chains are
believed, and that any chain is believed while an anchor is lacking (X88).

A gateway's report only ends a wait, so a faulty one cannot keep the sequencers down while the chains answer. A gateway
that `network.toml` lacks is not awaited, but a chain is (bug 1852).

A wrong guess: answers first carried the book's basis, which moves only after an entry's frames are answered. A test in which the
gateway misses the heartbeats showed that.

## Members

Anybody may have read a final block, so no set of nodes can prove that none was published. Members therefore wait for all
witnesses. After a power cut of the whole network, a dead chain or oracle needs `admin waive`. If the operator is gone and
most members restart, whoever runs one restarts it with `keelhaul settlement --waive NODE,...` (bug 1851). A wrong guess was that
they could take the silent nodes out of `network.toml`: that file must have a node of each role.

A new network waits for all its nodes too, since empty members cannot know that it is new (bug 1853).

## Anchors

An anchor that reserves numbers ahead cannot tell a rollback from a power cut, so every power cut would need the skip above.
Instead the leader writes its anchor while the chains fsync the same legs. That is one more fsync for each round of replies, in
parallel with one that a receipt awaits already. Its cost in throughput is not measured. If the leader's anchor stalls, the
followers' stand in.
