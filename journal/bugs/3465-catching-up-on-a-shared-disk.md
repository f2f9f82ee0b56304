# 3465. Nodes that catch up at full load overrun the limits on time, if all share one disk

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** At full load with all nodes on one disk, receipts can stop for up to 1.4 s while nodes fetch their data anew, and a sequencer on an old disk took up to 12 s to be trusted (G18, G23, G31). No promise broke.
- **No test:** The schedule `changes` shows it, which `make test` does not play.
- **Found by:** [the final check of release 6](../runs/final-check-of-release-6.md)
- **How it showed:** Just after a new member had copied the record and the chains, every replica logged stalls of its disk of 0.3 to 1.4 s. Two chains on old disks and a damaged follower gave stalls of 0.5 s, and a
  gap of 0.9 s. A rewound sequencer spent 4.7 s on syncing a fetched checkpoint, while a member fetched the record.
- **Cause:** Not proven. The fetches probably fill the disk's queue. The virtual machine's host was busy too, and withheld up to 11 cores. It was not tried with a disk for each node.
- **Fix:** None was tried.
- **Later:** [On release 7](../runs/schedules-of-release-7.md), one gap took 558 ms, and a sequencer 11.9 s.
