# An intact majority restarts by itself

**Decided, and modelled, but not built:** each replica writes an anchor *beside* each write of its log. The anchor carries
that write's entries, and no vote or acknowledgement leaves before both are durable. A majority whose anchors show that it has
forgotten nothing elects a leader, once most witnesses agree. The rules are pure functions in
`internal/platform/raftlog/voting`, and `internal/platform/raftlog/model/restart` searches their states. Running replicas call
`Decide` already, but none is ever intact yet.

## The problem

No disk can prove that it is current. So after a power cut every voter and every witness must answer, and one dead chain keeps
the whole network down (bugs 24, 1588 and 1850). Today's anchors do not help: they hold the last promise or block, and Raft's
safety rests on votes and acknowledgements. They also cost each receipt an fsync in series, about 1.1 ms.

Two demands pull against each other. A directory that has lost *one* acknowledged write must be noticed (bug 690). And a power cut
in mid-write must not look like that, since under load every power cut is in mid-write on every replica.

## The options

| Design | A response waits for | The search finds |
| --- | --- | --- |
| **Serial**, the control: the log, and then an anchor with its end | two fsyncs in series | nothing |
| **Behind**: an anchor beside the log, with the end of the write before | two side by side | a number signed twice (1) |
| **Ahead**: the same, with the end of this write | two side by side | a power cut keeps the network down (2) |
| **Tail**: the hard state and the newest entries in the anchor; the directory follows at leisure | one | nothing while anchors are sound; a number signed twice if one is cut (3), or if most are lost (4) |
| **Carried**, chosen: Ahead, and the anchor also has this write's entries | two side by side | nothing |
| **Mixed**: each write is Carried or Serial | | nothing |

The counterexamples have three voters A, B and C. In 1, 3 and 4, A and B have committed entry 2, and A has signed it.

1. A's directory goes back by that one write. Its anchor names entry 1, so A is intact. A and C elect, and commit another entry 2.
2. The power is cut after the anchor's write and before the log's. The replica is suspect. An anchor is the smaller write, so that
   is the likely order, on all replicas at once.
3. B's anchor loses its last write, which looks like a torn one (bug 1506). B and C elect.
4. The power is cut before the directories have followed, and both anchors are lost, as those of a container without a volume are.
   All three elect unanimously. Today a lost anchor loses nothing.

**No anchor without the entries can work.** Let the log and the anchor be written side by side. "The anchor has write k, and the log
has k-1" results from a power cut before the acknowledgement, and from a rollback of one write after it. The bytes are the same. To
go on is 1, and to stop is 2. With the entries in the anchor, the start completes the write, and both cases are harmless.

### What each costs

Three writers on one ext4 disk wrote 16 KiB each, and we timed the second to finish. The designs took turns, with 1,000 writes each
in each of three runs. The machine had a load of 100 on 32 cores, and p99 was 5 to 12 ms for all. So this is rough.

| Writes | Median, in ms |
| --- | --- |
| One fsync, as in Tail without its second copy | 0.33, 0.40, 0.38 |
| Behind or Ahead | 0.54, 0.65, 0.55 |
| Carried | 0.53, 0.74, 0.59 |
| Serial | 0.80, 0.77, 0.60 |
| Carried, with `sync_file_range` for the anchor and one `fdatasync` for both | 0.52, 0.51, 0.42 |

We had guessed that a second fsync beside the first is free. **On one device it is not.** It cost 0.2 to 0.3 ms, and Serial cost
little more. In an earlier set of runs on three cores, Serial was no slower at all. The entries themselves cost next to no time.
The last row needs both files on one device, and leans on what Linux does not promise.

Carried and Tail both write each entry twice, which is 27 to 40 MB/s more for each sequencer at 40,000 requests a second. Only moving
the *whole* log to the anchors' volume avoids that. That has 3 and 4 in a worse form, and a data directory would no longer be enough
for `recover` or for a move.

**Why Carried.** It is as safe as the control in every search, has no fsync in series, and its anchor stays small. Tail is about 0.2 ms
quicker on a shared disk, but loses signed receipts although nothing was restored. Mixed is safe too, so one constant, the most that an
anchor carries, spans both safe designs. Choose it by measuring receipts: at 0 it is Serial, and writes no entry twice.

## The searches

An exchange between two replicas is one step. The power may be cut between any two writes, also those of a start, and a leader's
entries may leave before its own disk has them. With each crash, a directory may be old, empty or cut, and an anchor lost.

Every state is checked for this: no index is committed twice, no new leader lacks a committed entry, no term has two leaders, and
no replica counts while it lacks a committed entry that it has acknowledged. In every state the power of all machines is then cut, and
each majority restarts alone, with one witness silent and with one lying. So do all voters together. That election comes on top of
the bounds below. It must be safe, and a majority without faults must commit and come to be trusted.

*Bounds* are voters, the highest term, the longest log, and crashes. States that differ only in the replicas' names mostly count once.

| Bounds | Directories that go wrong | Serial | Carried | Mixed | Tail |
| --- | --- | --- | --- | --- | --- |
| 3, 2, 3, 2 | 1 | 814,321 | 1,190,011 | 2,605,526 | 7,749,990 |
| 3, 2, 2, 3 | 3 | 367,261 | 348,013 | 699,101 | 1,807,806 |
| 5, 1, 2, 4 | 4 | 158,556 | 117,420 | 521,014 | 495,038 |
| 5, 2, 2, 1 | 1 | 246,442 | 310,428 | 1,168,989 | 11,845,172 |
| 3, 1, 2, 3 | 3, with 3 anchors lost and 1 cut | 52,876 | 50,469 | 101,208 | fails |

Behind and Ahead fail within 1,000 states. Carried alone was searched further, and is safe and restarts in all of these:

| Bounds | Faults | States |
| --- | --- | --- |
| 3, 2, 3, 2 | 2 directories, 2 anchors lost and 1 cut | 7,938,139 |
| 3, 3, 2, 2 | 1 directory, 1 anchor lost | 1,164,122 |
| 5, 1, 3, 3 | 3 directories | 1,947,878 |
| 3, 2, 3, 1 | a backup from any moment is put back | 1,577,268 |
| 3, 2, 2, 1 | a move, without the anchor, while the old machine goes on; 1 directory | 7,008,385 |
| 3, 1, 2, 2 | a move; 2 directories, 2 anchors lost | 2,686,587 |
| 3, 2, 3, 0 and 3, 3, 2, 0 and 5, 1, 3, 0 | a move | 4,381,762 and 1,297,147 and 125,528 |
| 3, 2, 2, 0 and 5, 1, 3, 0 | a clone with its anchor | 3,210,184 and 824,592 |
| 3, 1, 4, 1 | a clone; 1 directory | 11,708,181 |
| 3, 1, 3, 1 | a clone; 1 directory, 1 anchor lost | 3,296,622 |
| 3, 2, 2, 1 | a machine goes back with its anchor; 2 witnesses; no eras | 212,007 |
| 3, 2, 2, 2 and 5, 2, 2, 1 | each crash goes back; 2 witnesses, and 1; eras | 722,388 and 1,143,912 |
| 3, 1, 2, 3 | all three go back; 4 witnesses | 13,903 |
| 3, 1, 2, 3 | 2 go back, 2 directories, 2 anchors lost; 2 witnesses | 333,375 |

Some counts are from before the last small changes of the model. These searches were stopped after 7 to 10 minutes, with nothing
found: a clone at 3, 2, 2, 1; a move with a damaged directory and a lost anchor at 3, 1, 3, 2; damage and lost anchors at 3, 3, 3, 2 and at
5, 2, 2, 2; and the safe twin of the 8th story below. So five voters are searched only thinly.

`model` has the changes of the list of voters. With `HasAnchors` its replicas restart intact, and it stays safe: in 11 models of up to five
replicas and two changes, with 58 million states in all.

### Each rule is needed

| Without this rule | the search finds | by this shortest story |
| --- | --- | --- |
| The log must reach the anchor | a number signed twice | An emptied voter and one that lags elect. |
| No anchor means suspect | the same | The same, with the anchor lost too. |
| A suspect replica marks its anchor | the same | It restarts once more, and its new anchor fits its empty log. |
| The anchor has the term and the vote | two leaders in a term | A winner's directory forgets that term. |
| Lower the anchor before a truncation | it stays down | The power is cut between the truncation and the append. |
| A start keeps entries beyond the anchor | a number signed twice | The anchor has lost its last write. |
| A start syncs the log before the anchor | it stays down | A second power cut takes the only copy of the carried entries. |
| The winner replicates at once only to its intact voters | a commit lost | A suspect voter has forgotten its vote in a later term. |
| A unanimous election heeds what suspect anchors named | a number signed twice | Bug 690. |
| There, a lost anchor may have named anything | the same | One holder of the entry has an anchor, and the other has none. |
| The anchor has the holders of the names | the same | A moved node's old machine boots after a power cut. |
| A replaced machine marks its anchor | the same | It gets a barrier, so holds the name again, and restarts before it has caught up. |
| That anchor then counts as lost | the same | It stands in for its successor in a unanimous election. |
| The anchor lists its processes | it stays down | A restarted replica is taken for its own rival. |
| That list ends at each trust | it stays down | A copy that has caught up is still taken for an old one. |
| After a unanimous election, the first commit waits for all voters | a number signed twice | The third voter never learns of a new machine, and elects with the old one. |
| And they must have all their barriers | an old machine counts | The winner learns the new holder only after its own last write. |
| The anchor has each peer's count of writes | a copy counts, though a voter knew better | A machine is restored with its anchor. |
| Most voices must agree | an entry lost that most witnesses knew | The same. |
| Any witness can object | an entry lost that an answering witness knew | The others outvote it. |
| An answer must follow each voter's start | an entry lost that most witnesses knew | The entry is committed after the answer. |
| No witness is required | it stays down | One is silent. |
| A chain needs a proof | it stays down | One lies. |
| Sequencers take an era | a witness that returns sees no fork | Both histories use one term. |

`go test ./internal/platform/raftlog/model/restart -v` prints each story in full. The 8th and the 17th take 3.8 and 2.7 million
states, and so need `-deep`.

### Wrong guesses

- We thought that a replaced machine need only be suspect. After 1.2 million states, its honest anchor let a unanimous election
  drop an entry that its successor had acknowledged.
- We thought that a first commit by all voters spreads the holders. But a voter's barrier may come after that commit. Only a search
  with a move, a damaged disk and two terms showed it, so a still larger one may show more.
- We thought that a unanimous election needs *most* voters blank to go wrong. But one clone and one damaged directory suffice, since the
  clone's anchor denies the entry. Letting any anchor object would catch that, and would also need an override whenever an emptied leader
  had an entry in flight. We kept the rule, and widened case 1 below: the clone and the third voter could have elected without it anyway.
- We first kept all of an anchor's processes, and a copy that had caught up could then never restart.
- The first design gave each disk a random ID and one count of writes. On paper, a copy that restarts often enough outruns that count,
  and a copy left behind by a move has the right ID. A count for each process has neither fault, and `Holders` already names processes.
- Two rules proved needless in small searches, so they have no row. A start may redo over a later log, and may leave the anchor
  behind the log: every acknowledgement that counts follows a barrier, which is a new write.
- "Any anchor beyond the best log objects" would let one emptied leader keep an intact majority down, since anchors now name entries
  that are not committed. So such an entry matters only in a unanimous election, and only if most voters may have had it.

## What stays outside

`judgeVictory` in the model is the exact statement. An entry can be lost, and its number signed twice, only in these cases:

1. **A voter in an election by intact voters, or by all, runs on an anchor that went back with its directory, or on a copy of both.** Even then it is
   noticed if a replica that it meets has heard a later write of it, or a later holder of its name. It is
   also noticed if any witness that answered knew the entry, and always if most of two or more voices knew it. A chain gets its legs
   within milliseconds, so what can be lost is what only the silent nodes knew. An anchor that loses its last write while the directory
   loses the same write is this case. So is a disk that lies about fsync.
2. **In a unanimous election, most voters are blank**: each has lost both its data and its anchor, has gone back with both, or has been
   replaced. And no witness knows better. That is today's limit. It includes the old machines of a majority that was moved all at once.

A clone *with* its anchor is case 1 until one of the two has passed a barrier. After that the other never counts. So G4 gains a limit:
if a running machine is cloned whole, and a partition gives each of the two a majority, both sides may serve. A witness stops that only
if it knows an entry that the clone's side lacks.

A witness that returns and knows better stops a leader of the other history, and never one of its own (`Contradicts`).

**Not modelled:** checkpoints and their transfer; anchors together with changes of the list, beyond the abstraction above; permits; the
upgrade; pre-votes and all timing; and more than one spare machine. A replica that knows better is a witness like any other, and
members are taken to compare hashes. "Can restart" means that the best log wins when it campaigns, and not that the timers let it.
States are told apart by a hash of 64 bits.

**What the decision gives up.** Of the scripts of rollbacks, only that of bug 36 is excluded: all sequencers go back with their anchors,
and the one chain that knows is paused. By their names, these tests play the same, and must keep their checks with *most* witnesses
silent, or with the anchors kept: `TestRolledBackSequencersPassOverNoSilentChain`, `TestRestoredSequencersWaitForTheOnlyChainThatKnowsALostPromise`,
`TestRestoredSequencersDoNotGiveAPositionOfASilentChainAgain` and `TestAnyOneAnchorKeepsSequencersDownWhoseDisksAllWentBack`.

## The plan

### The anchor

`raftlog/storage` owns one more file, `<genesis>-<node>.log-anchor`, among the anchors. It has two slots, each written in full once
when the file is made, so that later writes change no metadata. Writes alternate. A start takes the valid slot with the higher serial
number. A slot is a length, a CRC-32C, a protobuf header, and the entries as the log stores them. Only the used part is written.

| Field | Meaning |
| --- | --- |
| `Serial`, `LogID`, `Name` | An anchor of another log or name is lost. An override's new log starts a new anchor, which is unmarked for a founder. |
| `Term`, `Vote` | The vote is a name, since raft IDs differ between processes. |
| `Base`, `End` | The entry before the carried ones, and the last. They are equal if none is carried. |
| `IsMarked`, `WasLost`, `Owed` | Set at a start or on being disowned, and cleared on trust. `Owed` is the highest `End` that a start's log has not reached. |
| `Lives` | `voting.Life` for the last trusted process and each since. Beyond 16, drop the second. That can only make a replica suspect. |
| `Holders`, `Heard` | By name, the holder, and the last `Life` heard from it while it was trusted. |
| `Commit` | The last entry known to be committed. It rides along, and causes no write. |

`Files.Write` does this for each group of writes, and begins the next only when all is durable:

1. If the group removes entries, write the anchor with `End` at the last that stays. Before a `Reset`, that is the lesser of `End` and the checkpoint.
2. Write the log and the anchor side by side. If the entries exceed the limit, say 1 MiB, or follow a `Reset`, write the log first and carry nothing.
3. If the marks, `Lives` (but for the count) or `Holders` have changed, write the other slot too. A cut anchor must lose only entries or a vote.

Members may carry nothing, since their anchor replaces the index's fsync (bug 1506). `OpenFiles` loads the log, redoes the carried
entries if `Anchor.Redoes`, takes the later hard state, syncs the log, asks `Anchor.Standing`, and writes the anchor with the new
incarnation. So the incarnation must be drawn before `New`. The hard state stays in the directory too.

### Messages and the replica

- `Raft` gains `Intact`, `Owed`, `HasLostAnchor`, `KnownCommit`, `Writes`, `HeardIncarnation` and `HeardWrites`. `Suspect` stays set until trust.
  `Writes` counts only durable writes, or a power cut would look like a rollback.
- A replica asks `Disowns` of each envelope, before its message. If so, it clears `Intact` at once, and queues the mark. It sends a peer
  `Succeeds` only once it has heard that peer, and any mark is durable. A trusted process stops, as today.
- `countVote` fills in the new fields of `Participant`, with the lower of a voter's standings then and now. On `WonByIntact` it gives raft the
  held votes of intact and trusted voters, and sets `mayReplicateIn` for those alone. Every replica still becomes trusted by a barrier, so permits do not change.
- After `WonUnanimously`, the leader caps each acknowledgement below its term's first entry until every voter has the barriers of all
  that were not trusted. It steps down if one of them restarts or is lost before that.
- `checkTrust` clears the marks durably before the replica calls itself trusted.
- `Trust.Incarnations`, the ticket, covers the voters that are heard, and is 0 unless they could win. `NoteAllPresent` and `electionAwaitsDisks` follow it.
- `Advice` gains `Witnesses`. Each question to a witness has the ticket, and only an answer that echoes it counts. That replaces `testimonyLifetime`.
  Each peer's `KnownCommit` and settlement's basis are witnesses of the kind `OwnNode`. The sequencers' voices are the chains. The members' are the chains and the oracles.
- A chain's proof is its attestation, or its voucher, which it must sync with the legs. The vouchers' keys go into the log, since a maker may be absent.
- `LogInDoubt` is left with the sequencers' era, and the members' check of their records. `waive` sets `HasAnswered`, and drops a claim without a proof.
- Witnesses keep reporting while a leader serves. If a believed report `Contradicts` its log, each replica stops, and names `admin override` or `recover`.
- A receipt waits for no anchor, since a commit is in most anchors.

**A new network** must start with a chain missing, so most voices will do there. Empty voters without anchors are blank, and would wait for every witness. To let most voices do if *all*
voters are empty is case 1, in which all go back to the beginning. The model plays that, but it reverses bug 1853.

### The upgrade from 3f7daad9

1. A node of release 6 finds no new anchor, so it is suspect, and passes a barrier as today. It writes the new anchor from then on.
2. Until `finish-upgrade`, trust clears `Owed` and `WasLost` but leaves `IsMarked`. A node may go back to release 5, which would acknowledge
   without the anchor. So nobody is intact, and elections are as today. Afterwards each trusted replica clears its mark, with no restart.
3. Until then an acknowledgement of release 5 has no anchor behind it. So a receipt also waits until the leader's `Position.Durable`, or that
   of a follower of release 6, has its entry. Such a follower reports the same as `Anchored` to a leader of release 5.
4. Each start reads a sequencer's old anchor into `Commit`. `WantHighestSequence` is answered with the later of `Commit` and `Owed`. A clean
   stop writes the old file, for a step back, and `finish-upgrade` removes it.
5. A member's old anchor has the last published block, which `recover` needs. Keep it, until `recover` reads a height, a hash and a stamp in the new one.

### What gets deleted

The sequencers' anchor writer and the outbox's wait for it; `gateway/witness`, `PassedOn` and `WantPassedOn`, with `holdsAllSigned`;
`isClosedSinceBook`, `silentChainWait` and `haveAllAnswered`; settlement's lists of cleared and silent witnesses, the file `log-incomplete` with
`OnLoss`, and the count of unsound disks in `checkElection`. That last rule is stricter than `Decide` when most anchors are lost, so move it there first.
