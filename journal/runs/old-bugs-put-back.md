# Which general judge finds an old bug that is put back

For each of the eight causes of release 5's bugs, one fix was disabled by an edit of one line, in a copy of the code. The
simulation of whole nodes then played seeds until one failed. The bugs' own regression tests were not run.

| Cause | What was put back | Found by |
| --- | --- | --- |
| 1. A missing yes becomes a no | 1321: a request's refusal does not pass through the resolver | At first none. Late resends now name their old block, and the simulation finds it in its first seed. |
| 2. Success is not checked | 1302: `CheckFit` passes any nodes | **None.** |
| 3. The founding list is taken for the present one | 1302's cause: a member lists its copies by the chains of the genesis | The simulation, in seed 1: no member is ready after `add-chain`. That is louder than the old bug was. |
| 4. Silence is taken for proof | 522: restarted members pass over one silent witness | The simulation, in the seventh story of disasters: a settlement block changes. |
| 5. Two rules for sealing | 1417: a chain seals by its clock | The simulation, in seed 4: the two nodes of a chain seal different blocks. |
| 6. Nobody adds up the ether | 1133: an added chain starts with the balances of the genesis | The simulation, in its first public network. |
| 7. One rule is written twice | 1333: `maxBlocksAhead` counts from the book | **None.** |
| 8. Work escapes the limits | 1384: a relayed read waits until its time is up | **None.** |

Bugs 1321, 1302, 1333 and 1384 were put back together. They passed 40 seeds, and the checker's two tests on real
processes. Neither the audit nor a fault schedule was run on any of the eight. These are the likely reasons:

- No story removes a member while another lacks a copy.
- No judge compares a promised block with the time at which its request was sent.
- Computing takes no time in the simulation, and the checker's tests put no load on reads.

## What the judges play

- A third of the seeds are public networks, with payouts, deposits, sureties, and chains that come and go. The judge adds up
  every wei at the end. A public network gains no chain in a story of disasters.
- The checker runs on a public network with `--keys`. It checks each wei of its senders, their recipients and its payouts,
  but has no sum of all accounts there. It makes no deposit, and its schedules play only test networks.
- Both send `eth_sendBundle`, and resend and look up requests that the sequencers have forgotten. The checker does the
  latter only in a run of over 80 s.
- The audit plays no public network. The bench's keys are new in each run, and are not safe to fund.

## The schedule `changes`

It stopped at `remove-member`, which release 5 refuses while a link is cut. With that order repeated, it ran to its end twice, at
400 requests a second on six busy cores. Neither judge found a violation. In the last run all rules held but two about time:
the p99 was 121 ms, and a gateway's restart left a gap of 822 ms. The two runs before had no gap over 377 ms. The busy
cores are the likely cause, but that was not shown.

## Regression tests that were written after their fixes

One part of each fix was taken out again, and the bug's test run. It then failed for bugs 36, 522, 1307, 1376, 1513, 1522, 1781,
1790 to 1792, 1794, 1795, 1797, 1799, 1961, 1966, 1968, 2031, 2032 and 2035. Bug 1793 shares its test with 1792, and had no such run.

`TestAnyOneAnchorKeepsSequencersDownWhoseDisksAllWentBack`, of bug 690, still passed with the anchors ignored, because its
settlement was a witness too. It now has no other witness, and fails without them.

## In release 6, the simulation finds the other three

Each was put back by the same edit of one line as above, and ordinary seeds were played.

| Bug | What the stories now do | Found in |
| --- | --- | --- |
| 1302 | After a member has joined, half of the stories order a removal while too many of the others are cut from a chain. It must be refused. | Seed 13, the second that changes replicas |
| 1333 | Users name `maxBlocksAhead`, and the judge holds each promise against what `keelhaul_slots` said just before the call, plus the second that the API allows. It passes over faults of the gateway, of clocks and of links. | Seed 4, behind slow disks: block 87, where 82 was the last |
| 1384 | One story of upkeep in eight puts a chain 250 ms from a gateway, measures how many reads that relays, and then offers three times as many. | Seed 22, the sixth of upkeep: 68 reads a second, of 379 |

The first flood began without connections, and failed on the sound code too. That is [bug 3440](../bugs/3440-flood-of-reads-without-connections.md),
which keeps that story as an expected failure.
