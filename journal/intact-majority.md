# An intact majority restarts by itself

Each replica writes an anchor *beside* each write of its log. The anchor carries that write's entries, and no vote or
acknowledgement leaves before both are durable. A majority whose anchors show that it has forgotten nothing elects a leader, once
most witnesses agree. The rules are pure functions in `internal/platform/raftlog/voting`, and
`internal/platform/raftlog/model/restart` searches their states. This file has the design, and the log's half of what was built.
[witnesses.md](witnesses.md) has the other. [A later trial](the-write-path.md) kept Carried.
The sections up to "What stays outside" were written before that, and "today" in them is release 5.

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
| An intact candidate is refused a term that was reached | two leaders in a term | The others elect it before its own disk has the term, and its power is cut. |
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

## What was built

### The anchor

`raftlog/storage` owns one more file for each log, `<genesis>-<node>-<log>.log-anchor`. It has two slots of 512 KiB, which are written
in turn. A start takes the valid one with the higher serial number, and writes it again, since a dead process may have left it unsynced.
`storage.Anchor` lists the fields. `Anchor.Plan` says what is written for a group of writes, and the cores' simulation calls it too:

1. If the group removes entries, the anchor is first lowered to the last that stays.
2. The log and the anchor are written side by side. If the entries exceed 448 KiB, or follow a `Reset`, the log goes first, and nothing is carried.
3. If the marks, the processes or the holders have changed, the other slot is written too. A cut anchor loses only entries or a vote.

Members carry nothing, since no receipt waits for them. A second process of one node on one machine finds the file locked. It makes a
new one, as on a new machine, since the two would overwrite each other.

### Where it differs from the plan

| Planned | Built | Why |
| --- | --- | --- |
| One file, with the log's ID inside | A file for each log | A directory that goes back to before an override would have overwritten the newer log's anchor. |
| Both slots filled when the file is made | A sparse file | A page is fresh only once, and an idle replica's anchor takes 8 KiB. |
| The vote is a name | It stays a number, and one beyond the founders is read as a vote for oneself | After a restart, all that matters is to give no second vote. |
| `OpenFiles` anchors the new process | The replica's first write does | It is an ordinary write, so the simulations play it. Until it is durable, the process does not take its name. |
| Members drop their index's fsync | They keep it | `recover` reads the index on disks whose anchors are gone. A member makes only about 29 writes a second. |
| A unanimous vote by mostly trusted voters is unanimous | It is a victory of the trusted | Otherwise its first commit would wait for a suspect voter that may be far behind. |

Until `finish-upgrade`, trust leaves the anchor marked, since a node may go back to release 5, which acknowledges without it. A voter of
release 5 counts as one whose anchor is lost.

### What the real code showed, and the model had not

The model first wrote a candidate's vote before it asked for others. With `AsksEarly` it now finds the first bug below, and nothing in the
mended rule, in 2.9 million states at the bounds 3, 2, 3, 2 and 3, 3, 2, 2. Raft does both at once, so **the votes of the others can elect a replica
whose own disk has nothing of the term**. That gave two bugs, which were on no release:

- After a power cut such a leader is intact, and won the same term again, from a voter that had voted for it. We found that by reading, and
  then played it. `MayHaveWon` now refuses a reached term to every candidate that has restarted, and not only to a suspect one.
- Such a leader took its name before its anchor had the process. Its next start was then disowned by a holder that it had never heard of, and
  a sound majority stayed down. A storm found that, and only through a mistake of the test, which had lost a write. Storms now stall disks.

Two more came from reading. A start on a full disk redid the carried write before it had freed space, and so could not start. And a
fetched checkpoint counted as anchored before it was adopted.

Members have no eras. So the holders in the anchor of a *lost history* can outrank those of the live one, and its return then stops
the live members as if they had been replaced. That needs a fork of the record, at which they must stop anyway.

We added a rule by which a leader steps down at once if only intact voters are left to it. No test failed without it, since the usual
rule for a silent majority fires at the same moment. It is deleted.

### The real code under search

`TestStormsOfRestartsLoseNoCommitAndASoundMajorityServesAlone` runs real replicas, files and anchors, on file systems that lose any subset
of what is not synced. It cuts the power in mid-write and in mid-start, and plays old, empty and cut directories, lost anchors, moves
whose old machine goes on, partitions and stalled disks. Again and again, a sound majority must then serve alone.
`TestStormsOfRestartsWhileTheListChanges` adds what no model has: anchors with changes of the list, and with checkpoints. 3,000 seeds of each
broke nothing (`-storms`), and nor did 3,000 of the cores' simulation.
Copies *with* their anchors are partly outside the guarantee, so those are scripted. Three in four seeds of the cores' simulation have anchors.

We planted 27 bugs, one at a time. The storms are good at the disks, and poor at the elections:

| Found by | Planted bug |
| --- | --- |
| 24 storms (how many of them) | The log need not reach the anchor (22); a lost anchor is intact (5); no mark (22); no redo (15); the anchor goes ahead without its entries (10); only the last process is kept (23); disowning leaves no mark (1) |
| Scripted tests of replicas | What is owed is ignored; a lost anchor owes nothing; no holders; no counts of writes; a disowned anchor counts; every process is kept; the first commit is early; no stepping down without it; no ticket; the mark goes before the upgrade |
| Tests of the files, which cut the power before every change | No vote in the anchor; no lowering; one slot; no second write; no sync at a start |
| Nothing, until we wrote a test for it | A suspect's vote clears it; a known commit is ignored; the first commit skips a barrier; the name is offered to an unheard peer; the redo is not synced |

## What it costs a receipt

steady.json for 10 s at 40,000 requests a second, on a quiet machine of 32 cores whose nodes share one disk. The variants took turns. No
run's host withheld over 1.6 cores. The last column is the median write of a sequencer, in the middle run.

| Variant | p50, ms | p99, ms | All nodes write, MB/s | A write, ms |
| --- | --- | --- | --- | --- |
| No anchor, as a floor | 5.12, 5.14, 4.94 | 11.5, 11.5, 11.1 | 283 | 0.67 |
| **Carried** | 5.58, 5.10, 5.23 | 11.6, 11.5, 12.0 | 372 | 0.80 |
| Serial | 6.48, 6.24, 6.11 | 16.3, 13.0, 12.5 | 291 | 1.15 |
| Serial, with a log of 64 MiB, which soon reuses its files | 6.18, 5.42, 5.30 | 14.0, 11.1, 11.4 | 336 | 0.94 |

**Carried gains 1 ms, and costs 82 MB/s.** So the targets for latency and for bytes pull against each other, and we chose latency.
`CarryBytes: 0` is the other choice, and as safe.

A microbenchmark had misled us. Three writers wrote 24 KiB each over written blocks, and we timed the second to finish, in two runs on a busy machine:

| Writes | Median, µs | Processor, µs |
| --- | --- | --- |
| The log alone | 205, 230 | 45 |
| Serial | 355, 404 | 73 |
| Carried, with a thread for the anchor | 310, 362 | 83 |
| Carried on one thread: start the anchor's writeback, and then sync both | 328, 402 | 67 |
| Carried, the anchor with `O_DIRECT` and `O_DSYNC` | 294, 348 | 69 |
| Carried, both with those | 274, 321 | 51 |
| Carried, with one flush for both | 267, 305 | 61 |
| The log written, then the anchor without entries, and one flush for both | 280, 321 | 59 |

By that, Serial costs 45 µs. So we built a replica that carried only while 32 writes in a row had taken over 0.5 ms (`f41dcfd2`), and reverted
it (`7860b7cf`). On a disk that others use too, each trip to the device waits in its queue. And the writer is busy most of the time, so entries
wait for the write before theirs: 0.35 ms more for a write became 1 ms for a receipt.

| Not built | Why |
| --- | --- |
| `O_DIRECT` for the anchor | It saves 15 µs, and needs a second path for file systems that refuse it. For the log, see [log-has-the-disk.md](log-has-the-disk.md). |
| One flush for both files | It saves 50 µs, on one device only, and Linux does not promise it. Without the entries, a device that reorders its cache would keep the network down. |
| Compressing what is carried | The log of steady.json shrinks by 6%, for 0.9 ns a byte. |
| Only followers carry | It saves a third of the bytes. But the leader's disk would look slower than theirs, and the lead would move. |
| Behind, and a note in the anchor's cached page once the log is synced | It writes no entry twice, and notices every rollback but that of exactly the last write across a power cut. A torn last page is just that. |
| Filling new segments with zeros | A fresh block costs a write 0.2 ms, but only for the first 384 MiB of a disk's life. Filling would double the bytes then, our device lacks `FALLOC_FL_WRITE_ZEROES`, and a shorter log makes checkpoints copy more. |

## A follower that is far behind

An anchor would let a follower vote by its `End`, without the entries before. So it could skip to the leader's checkpoint, acknowledge at once,
and fetch the state meanwhile, which would end [bug 15](bugs/015-leader-lost-while-follower-behind.md). We did not build that. If the leader
then dies and the old one returns, the follower has the best log and no state, and the other has the state and may not lead. Today that majority
serves. A cure needs entries to flow from a replica that does not lead, and new rules for a restart with a gap in the log.
