# Damage is a hole, and repair comes before any election

## The problem

A member or an oracle cut its record at the first bad byte, and a member cut its Raft log too. It then voted as if it
had never had the rest. Each bug that followed got a mechanism of its own: a copy of the blocks beyond the damage (420),
a search for them by checksums, a transfer that mended a record without a state (442), fingerprints of pruned blocks
(272), and a leader that waited for blocks, by a number that lived only in memory (473, 483, 487). The last still forked
the record in 4 of 16 trials (493), and its fix caused bug 495. An independent review traced them to two causes: a log
could have no gap, and repair came after the election.

## Telling damage from a torn write

| option | why not, or why |
| --- | --- |
| Search for the next record by its checksum, as before | It runs over bytes that clients chose, so it must be bounded, and can fail. It cannot tell whether the bad record was ever synced. |
| A new format, with a checked header for each record | Every chain's log would be rewritten too. A lost sector still takes the headers. |
| One file for each block | A day is 86,400 files, and pacing and the reuse of files would have to be written again. |
| **An index file beside each segment, written after the fsync** | Chosen. The segments keep their format. An entry of 8 bytes says both that a record was synced, and where the next starts. |

Only the chosen option was built. The index is synced at most once a second, so most calls of `Sync` keep their one fsync.
The sequencers' logs have no index. A member's Raft log has one only to notice a loss: entries mean nothing after a gap,
so that log is still cut, and the directory is marked until the member has caught up.

A repaired block goes to a second log, of patches. Writing it back in place fails when a whole file is gone, since the
lengths went with it. Blocks arrive newest first, because only the block after a hole names the hash of its last block.

## The election

Most disks must be intact, and the winner's log must reach every voter's last block and anchor. The first condition is
the proof: a committed entry was on most disks. The second catches what no disk can notice of itself.

- **A member that repairs its record still votes.** Our first plan kept it out of Raft until it was whole. That can
  deadlock after a power cut and one bad block: the block may then exist only in the others' logs, which they apply only
  under a leader. So such a member may even win, but it stays suspect, and leads nothing, until its record is whole.
- **Repair needs no majority.** A block is checked by its hash, so members without a state or a leader can fill each
  other's holes. Damage in different blocks of every record therefore still needs no command.
- **An empty log is not the mark of a lost disk.** A power cut in a new network's first moment leaves one log with entries
  and two without. So a member marks its directory when it *creates* its log, and removes the mark once it sees that
  every member is empty, or has caught up.
- **A fork is believed only from a leader or a ready member.** At first an oracle stopped at any contradiction. A test
  then showed one member with a foreign disk stopping a sound oracle, in the moment before it was stopped itself.

## What the tests found

- A crash during `Reset` removed the indexes first, and a torn record then looked like a hole. `Reset` now syncs first.
- The last entries of a full segment's index were never synced, so a power cut and damage cost five intact records.

A hole can also hide the verdict of an *earlier* promise, since a tracked promise's verdict is stored with a later
block. A node with such a hole gives only the verdicts that tracking cannot have changed, and calls no promise unknown.

## What dropping the hard links costs

A member's blocks used to refer to the bytes in its Raft log ([log-has-the-disk.md](log-has-the-disk.md)), so one bad
sector harmed both. We ran `steady.json` once on each side, at 5,000 requests a second for 40 s, with 200,000 accounts
and 200 connections, on four cores of a busy machine. The second run was before members kept copies of the chains.

| MB written a second | commit 818bb0a | without hard links |
| --- | --- | --- |
| three members | 2.7 | 5.0 |
| two oracles | 1.7 | 1.7 |
| six chains | 5.4 | 5.6 |
| three sequencers | 16.3 | 17.2 |

The members write 2.3 MB/s more, which is 460 bytes for each request, or 9% of what all nodes wrote. The second build had
other changes to chains and sequencers too. The effect on latency at full load was not measured.

## On real processes

At 2,000 requests a second on four cores, once each. Every node then gave the same digest for every block. The last
three faults came in one run, with 87,480 promises honored, none broken, and a clean audit.

| fault | members and oracles are whole and ready after |
| --- | --- |
| All nodes of commit 818bb0a killed under load, and started with this version | 1.8 s |
| Five sectors of one member's record overwritten | 0.7 s |
| Members and oracles killed, and two sectors overwritten in each of the five records | 1.5 s |
| An oracle's newest segment deleted | 1.6 s |

Those records had at most 60 blocks. The migration of a full record was not timed.

## What is left

- Two histories whose records no longer overlap cannot be compared. They arise only if every anchor was rolled back too.
- A block's hash does not cover its verdicts, so a repair trusts its member for those, as for a checkpoint.
- Nothing reads old blocks while a node runs. Their damage is found by the next query or start.
