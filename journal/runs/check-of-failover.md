# An independent check of failover, standbys, changes of replicas and the upgrade

Real processes ran on a crowded machine, at 600 to 1,600 requests a second. The bench's audit judged every loaded run, and
`e2e/check` those of the first three rows. Readers polled both nodes of two chains for the first row.

| promises | faults | receipts of the bench | result |
| --- | --- | --- | --- |
| G1, G4, G28 | 32 episodes, most with several faults among sequencers, both nodes of a chain, and settlement | 451,439 | All were honored or paid. In 24,469 reads, `latest` never went back, and no two blocks had one number. |
| G18, G19, G22 | 53 kills, pauses, stalls and cuts of the leader or all sequencers, some with all chains paused | 207,677 | Of the checker's 60,796 promises, only those in flight at a death broke. |
| G30 | The upgrade, the way back, the upgrade by kills, two crashes of all nodes, eight emptied disks, `finish-upgrade` | 308,284 | The run ended stuck in bug 806, with the last verdicts missing. After a restart, the oracles had 322,079 honored and none broken or pending. |
| G31 | Twice from three replicas to five and back, with killed commands, old and empty disks, and a new authority | 99,840 | The audits were clean. |
| G28, G30 | Paused and killed gateways, and restarts of chains without a standby, twice | 84,510 | Nothing broke. The run after the fix of bug 803 refused nothing. |

The check found bugs 800 to 806. It also saw these:

- If one node of a chain is cut off from settlement, the other from the sequencers, and both from each other, the second
  seals short blocks. Those promises are paid. The leader hears only the first node, so the audit found G13 violated.
- While the host stalled the sequencers for up to 1.1 s at a time, the bench had a gap of 13 s after their restart, and a
  few promises broke on chains without a fault. The later runs of the second row had neither.

It did not try full load, several hosts, the loss of a zone, wrong clocks, power cuts, EVM chains or the TypeScript client.
