# Settlement never goes back: anchors, `recover` and successors

## The problem

Deadlines, claim windows, retirements and the operator's nonce all count along the record. The runbook's restore repeated
those counts under one genesis, so every node had to guess which history a disk, a status or a receipt belonged to. An
independent review traced nine open bugs to that (272, 364, 418, 439, 444, 445, 447, 450, 475), several of them found by
attacking the fix of another. In its run, a network that was put back and started signed 20 of 20 numbers again.

## Options

| option | why not |
| --- | --- |
| Go on fixing the restore | 444, 445 and 447 need the lost heights to mean something, and they cannot. |
| A random era in every signature | A silent rollback brings the old era back, and a new one would let the operator escape a slash. |
| Jump the sequence numbers at each start | That spares the bond, but hides that final blocks changed. |
| Repair inside elections | Tried before: bugs 473, 483, 487, 493 and 495. |
| **Refuse to go back, and change the genesis if we must** | Chosen. The genesis hash is already in every disk, handshake, receipt and operator transaction. It costs users a new domain. |

## What each part gains by itself

- **The anchor** turns 418 from a slash into an outage. It costs each member one fsync a block.
- **A new group** is for damage that running members cannot repair (442), and changes nothing for users.
- **A successor** ends 364, 439, 444, 447 and 475, because no old height, key or disk means anything in it.
- **`backup`** ends 450. It fetches from the members, since a copy of files that are being recycled is not consistent.

## Decisions

**Where the anchor lives.** Beside `data` it would go back with any copy of a local network's directory. So the default is
the user's state directory. A mark in the data directory says that it has had an anchor. That tells a backup on a new
machine, which cannot vouch for anything, from a disk of the previous release, which must start without an operator.

**The anchor is written before a block is published.** A lagging anchor would only catch rollbacks. This way all anchors
together also prove where the record ends, so two lost disks need no successor if their machines' anchors survive. The
lost logs may have held an era or a pause, so such a group starts with an override.

**Sequencers have anchors too, and theirs lag.** We first took the members' anchors to be enough, but a rollback between two
blocks signed numbers twice (690). To write before each receipt would close the gap, and put a second fsync in series on
every request. So a goroutine writes the book's last promise, which is always committed, and then pauses for 40 ms. On a
slow disk it pauses four times as long as the write took, up to 1 s, to leave the disk to the log. The candidate asks all
sequencers, since its own anchor may be lost or behind; that election needs all of them anyway. A lost anchor counts as
knowing nothing, or a sequencer on a new machine would need an override.

**The inheritance keeps 8 bytes of each hash.** After a run at 4,000 requests a second, with a look-back of 100 blocks,
the file had 10.0 MB. By proportion it has about 390 MB at full load with the default look-back; that was not measured.
Decoding points into the file, so a node holds it once. Keeping only the positions would have been smaller, but then an
honored promise reads as `unknown` until someone claims it again.

**A verdict that needs a lost block is refused**, as `pruned`. To pay it would be bug 444 again. Release 5 pays it all
the same, and limits the fund to replaced keys; see bug 1503.

**The fund is a cap, and no separate account.** Its default is all the collateral, since that is what backed the old
receipts. The chains' budgets would be too little: if a chain goes back a day, every promise of that day breaks.

**`apply` writes new directories**, and executes each chain's blocks since a checkpoint again. Adopting a chain's disk in
place would save space, but could not join one disk's checkpoint with another's blocks, and would change the only evidence.

**The sequencers keep one check**, the proof that settlement lacks what they know to be final. It guesses nothing, and it
stops promises at once when only the members' machines go back, anchors included. Their memory of retired keys is gone.

## Measured

Once each, with 16 nodes and the load on four cores of a busy machine, at 4,000 requests a second and `retain_mib = 16`.

| | |
| --- | --- |
| `backup` under load, after 60 s and after 150 s | 8.5 s for 180 MB, and 6.6 s for 234 MB; none of 614,777 promises broke |
| `recover plan` on 1.5 GB of disks, after all nodes were killed | 3.4 s |
| `apply` of a new group, with two damaged places in each member's record, after two killed runs | 7.8 s; service 5 s after the start |
| `apply` of a successor from the backup and three chains' disks | 10.8 s; service after 5 s; 1,976 of 5,214 open promises paid unasked |
| 150 copies of a small network, each with 5 to 50% of its files damaged, cut or deleted | 138 new groups and 12 successors were applied, with no error; they were not started |

## What we got wrong

- We first took all anchors as proof of the end even when an oracle had later blocks. A trial in which the members went
  back with their anchors showed a plan that said that nothing was lost. Such anchors now prove nothing.
- A rerun with `--end` compared the old height with the successor's record, and made a second successor. The test that
  interrupts `apply` at every write found that.
- A successor first knew only the signers of the surviving record, which was bug 445 again for a key added later. It now
  also takes every key that `keelhaul key` drew in the operator's directory.
- An independent check found two more. A successor that was started at once promised 94 positions again that its
  predecessor had promised, so it now skips the blocks that were open. And a new group left the chains' directories alone,
  so a chain that had gone back too sealed other blocks, and 248 promises broke although its newer disk was at hand. A new
  group now writes the directory of every chain whose disk it was given.
- The same check put a predecessor's data and configuration back, and it ran, since its anchors still fitted. A successor's
  members now mark their predecessors as ended, beside the anchors. It also made one deposit count twice, because the
  operator's nonce began anew. The nonce is now inherited, and so are pauses.
- It also lost every copy of a successor's chains, and 656 receipts of the first network stayed honored without their
  transactions. A second successor now cuts the inherited evidence to the surviving chains, so claims of those are paid.

## Unexplained

One simulated run reported an inherited promise as honored although its leg had not landed. Its seed
passed on the reported commit and the three before it, and so did 280 other seeds of disasters, with 85 successors. We did not find out whether the
simulation's judge or the product was wrong.
