# The figures of release 4

An independent check ran whole, unchanged workloads on virtual machines with 32 cores (AMD EPYC, without AVX-512) and
one disk. These are all of its runs, and none was repeated. Every audit was clean, and every request was answered.

    keelhaul bench --workload workloads/NAME.json --seed N --dir D --report R

Times are in ms. Cores, memory and disk writes are those of all nodes. "Stolen" is the most cores that the host withheld
in a second. "Seal" is the p50 of the time to the promised seal. "Leader" is a request's serial µs and bytes sent.
**Each commit was measured by its own load generator**, and that of `818bb0a` [is slower](../tail.md).

## steady.json, against the floor and `818bb0a`

The commits took turns on one machine, and the floor ran for 30 s before each. Every request was served, and no promise
broke. `30c039c` is release 4 without the fix of bug 1240.

| commit | seed | p50 | p99 | worst 10 s | floor's p50; p99 | times the floor | seal | cores | MiB | MB/s | leader | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `818bb0a` | 15001 | 15.33 | **39.55** | **53.89** | 2.08; 3.97 | 7.4; 10.0 | 1,675 | 13.0 | 5,051 | 179 | | 0.9 |
| `818bb0a` | 15002 | 14.27 | **23.30** | **26.30** | 1.83; 3.35 | 7.8; 7.0 | 1,675 | 12.1 | 4,924 | 179 | | 0.1 |
| `818bb0a` | 15003 | 14.27 | **22.08** | **22.66** | 1.83; 3.35 | 7.8; 6.6 | 1,675 | 12.1 | 4,921 | 179 | | 0.1 |
| `30c039c` | 15001 | 5.31 | 11.33 | 11.84 | 1.98; 3.80 | 2.7; 3.0 | 1,491 | 12.3 | 4,887 | 305 | 11.1; 2,290 | 0.1 |
| `30c039c` | 15002 | 5.49 | 11.42 | 12.10 | 1.83; 3.32 | 3.0; 3.4 | 1,491 | 12.4 | 4,866 | 304 | 11.4; 2,296 | 0.1 |
| `30c039c` | 15003 | 6.42 | **15.81** | **17.41** | 1.82; 3.33 | 3.5; 4.7 | 1,491 | 12.6 | 4,943 | 304 | 11.3; 2,288 | 4.6 |

The median p50 fell by 62%, and the p99 by 51%. Memory is the same, and the seal is nearer. **The goals of 2.2 times the
floor and of 8 cores are missed, and disk writes rose by 70%.** The floor does not report stolen cores.

| medians: cores; MiB; MB/s | chains | gateways | oracles | sequencers | settlement |
| --- | --- | --- | --- | --- | --- |
| `818bb0a` | 2.4; 945; 32 | 4.0; 576; 0 | 0.2; 451; 14 | 5.0; 2,144; 113 | 0.5; 826; 21 |
| `30c039c` | 2.0; 983; 31 | 4.2; 595; 0 | 0.3; 472; 20 | 5.0; 2,003; 116 | 1.0; 840; 137 |

## double.json and steady.json, against release 3

The commits took turns on another machine. `862be76` is release 3, and `6680456` has the code of `bdc85cd`, release 4.
No promise broke, and the leader never changed.

| workload | commit | seed | p50 | p99 | worst 10 s | served | longest gap | seal | cores | MiB | MB/s | leader | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| double | `862be76` | 15031 | 90.37 | **1,946** | 2,085 | **93.1%** | 267 | 1,610 | 18.8 | 10,878 | 551 | 7.5; 444 | 3.8 |
| double | `862be76` | 15032 | 71.17 | **2,077** | 2,138 | **87.5%** | 301 | 1,667 | 17.4 | 11,145 | 514 | 7.1; 1,022 | 2.5 |
| double | `862be76` | 15033 | 52.09 | **539** | 1,925 | **99.6%** | 171 | 1,540 | 18.6 | 10,268 | 573 | 7.2; 366 | 3.2 |
| double | `6680456` | 15031 | 30.91 | **563** | 1,311 | **97.6%** | 222 | 1,565 | 18.0 | 11,222 | 582 | 6.7; 1,751 | 0.7 |
| double | `6680456` | 15032 | 44.41 | **479** | 705 | **99.8%** | 189 | 1,548 | 17.6 | 10,374 | 570 | 6.6; 2,206 | 3.3 |
| double | `6680456` | 15033 | 40.45 | **907** | 1,036 | **93.6%** | 307 | 1,663 | 17.2 | 12,265 | 557 | 6.3; 2,072 | 0.2 |
| steady | `862be76` | 15034 | 5.18 | 10.69 | 11.13 | all | 8 | 1,491 | 11.9 | 5,637 | 306 | 10.7; 2,294 | 0.7 |
| steady | `862be76` | 15035 | 5.28 | 11.01 | 11.74 | all | 10 | 1,491 | 12.1 | 5,684 | 306 | 11.0; 2,290 | 0.2 |
| steady | `862be76` | 15036 | 5.13 | 10.75 | 11.29 | all | 8 | 1,491 | 11.7 | 5,598 | 304 | 10.7; 2,293 | 0.1 |
| steady | `6680456` | 15034 | 5.21 | 10.81 | 11.52 | all | 9 | 1,491 | 11.9 | 4,918 | 308 | 10.9; 2,292 | 0.2 |
| steady | `6680456` | 15035 | 5.36 | 11.78 | 12.70 | all | 11 | 1,491 | 12.2 | 4,851 | 307 | 11.2; 2,291 | 0.3 |
| steady | `6680456` | 15036 | 5.01 | 10.69 | 11.20 | all | 11 | 1,491 | 11.6 | 4,890 | 306 | 10.5; 2,292 | 0.1 |

- **steady:** Latency and cores are unchanged. Memory fell by 13%.
- **double:** **Both releases miss 15 ms by far.** The worst 10 s are better in every pair, and the p99 of `decode` is 145 to
  635, against 231 to 1,857. But the ranges of the p99 and of the share served overlap, release 3 won both in the last
  pair, and it had the busier host in two pairs. So these runs do not show a gain in those two, nor the size of that in p50.
- **A quiet host does not save double.json.** Each run of release 4 held a p99 of 40 to 170 until second 33, 45 or 58, and then
  of 0.2 to 1.5 s for 8 to 28 s. Its worst run had the least stolen time, and the slowest `fsync`: a p99 of 53, against 13
  and 16. That points to the one shared disk, but does not show it.

## The other workloads

Each ran once, on the code of `bdc85cd`. Seeds 15011 to 15016 shared one machine, and the rest another.

| workload | seed | p50 | p99 | worst 10 s | served | broken | longest gap | seal | cores | MiB | MB/s | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| restarts | 15011 | 5.73 | 1,417 | 3,080 | 98.8% | 0 | 2,895 | 1,507 | 12.3 | 8,354 | 304 | 2.0 |
| failover | 15012 | 7.12 | 116 | 176 | all | 0 | **231** | 1,335 | 12.4 | 6,872 | 330 | 0.4 |
| zone | 15013 | 5.36 | 23.23 | 217 | all | 0 | 163 | 1,491 | 12.7 | 5,629 | 305 | 0.7 |
| disks | 15014 | 6.21 | 2,036 | 2,982 | 98.3% | 163 | 2,725 | 1,520 | 12.1 | 6,563 | 338 | 0.7 |
| lag | 15015 | 5.01 | 258 | 260 | 89.8% | 13,682 | 15 | 1,483 | 11.6 | 5,682 | 283 | 0.1 |
| stalls | 15016 | 5.52 | 5,849 | 7,995 | 92.6% | 0 | 8,061 | 1,610 | 11.4 | 6,255 | 285 | 0.3 |
| smoke | 15021 | 2.28 | 4.45 | 5.90 | 95.3% | 36 | 28 | 1,311 | 2.5 | 1,685 | 8 | 0.0 |
| terms | 15022 | 2.27 | 4.24 | 9.54 | 95.1% | 50 | 23 | 1,331 | 2.4 | 1,633 | 8 | 0.1 |
| hot-blocks | 15023 | 12.89 | **41.09** | 49.79 | 80.4% | 0 | 41 | 1,585 | 12.1 | 4,870 | 257 | 9.7 |
| standby | 15024 | 9.86 | **31.36** | 35.33 | all | 0 | 19 | 1,495 | 14.3 | 5,896 | 346 | 5.8 |
| many-chains | 15025 | 9.95 | **31.87** | 138 | all | 0 | **153** | 567 | 15.8 | 7,972 | 313 | 2.3 |
| bursts | 15026 | 5.70 | 176 | 178 | all | 0 | 21 | 1,503 | 12.9 | 4,880 | 337 | 0.1 |
| overload | 15027 | 36.86 | 150 | 163 | 94.3% | 0 | 29 | 1,524 | 14.2 | 6,942 | 439 | 0.2 |
| evm | 15028 | 6.54 | **22.66** | 34.94 | all | 0 | 68 | 1,491 | 12.9 | 6,896 | 313 | 5.0 |

- **restarts:** **With no fault and no change of leader, the p99 reached 3.1 s between seconds 70 and 80**, and requests were
  refused from second 73 to 80. The cause is not known, and the run's stages were not kept. The p99 of a second also
  reached 201 near second 50, and 161 near 180. The whole run refused 164,951 as `overloaded`. The leader was ready 1.7 s
  after its restart, and a follower on an empty disk after 3.1 s; the limits are 3 and 6. After the death of all, they were
  ready and serving 1.9 s after their start, which meets G22 and **misses the goal of 1.5 s**.
- **failover:** The gaps were 49 and 52 after kills, 87 after a cut, 148 after an isolation, and **231 after a pause**,
  against a target of 150. The report has 231 for the kill before that pause too. That is very likely the same gap, which
  counts for each fault that it overlaps: the kill's second had a p99 of 78.
  **From second 25, before that kill, to 46, every second had a p99 of 30 or more.**
- **zone:** The gaps were 163 after silence and 36 after the crash, against 200 and 100. The slowest request took 532, and
  the worst second had a p99 of 438; the goal for a silent gateway's clients is 500.
- **disks:** The 163 were in flight when all sequencers died, and their receipts came after the restart, as G22 allows.
  They were paid within 2.6 s. Sequencers were ready in 1.0 to 1.9 s, the oracle in 7.8, the chain in 9.0 and the member
  in 16.5. The p99 of each second stayed over 15 for the 30 s after the leader's rewind.
- **lag:** A lag of 250 broke and refused nothing. One of 4 s was paid within 2.6 s of the missed seal, against 5 s (G26).
  The promises of the chain that halted past its deadline were paid within 31.2 s.
- **stalls:** The gaps outlasted the stalls of all disks by 12, 18 and 61, against 1,000 (G19). **Some request was refused in
  each of the 25 s from the last one's end to the run's end.** The run had 5,101 `nonce_too_low`, and 5,675 honored promises
  whose receipts no client got. Senders that reuse those nonces would explain the late refusals, but that is not shown.
- **smoke, terms:** The killed leader left a gap of 20. Only the lagging chain's promises broke, and were paid within 0.5 s.
- **hot-blocks:** The rush served 66%, and the mint 58%. Blocks filled to 100%, and none was overbooked. The host was busy,
  and the p99 was 47 before the rush, so the run does not show what a rush costs in latency.
- **standby:** No fault left a gap over 19. The host was busy, and the p99 was over 15 before the first fault too.
- **many-chains:** Before the faults, the median second had a p99 of 24. That is **about twice steady.json's, against a target
  of 1.5**, although the two ran on different machines. The gaps were 63 after the kill, and 153 after the pause.
- **bursts:** Requests in a burst had a p50 of 88 to 99, and a p99 of 180 to 206. About a second later the p99 was 11 or 12.
- **overload:** The disks were not slowed. Of 100,000 a second, 93.6% were served, with no election. The first second after
  the flood had a p99 of 22, and the next of 7 (G16).
- **evm:** The EVM chain's receipts had a p50 of 6.56 and a p99 of 22.7, and the other chains' 6.53 and 22.6 to 22.7. The host
  was busy, so **15 ms is still not shown with an EVM chain**. The killed leader left a gap of 53. The totals leave out geth.

## Not run

soak.json, surge.json and the fault schedules are not part of this check.

## Half an hour

soak.json ran on `bdc85cd9` with seed 16001, on another 32-core machine, which has AVX-512. Its disk was too small for the
default retention, so `retain_mib` was 1,024. All 71,994,688 requests got receipts, the leader never changed, and the audit was
clean. The p50 was 4.9 ms, and **the p99 25 ms**, with 90 in the worst 10 s and up to 3.5 cores stolen.

The tests of bug 1242's fix took up to 20 cores at a low priority from about the third minute to the 23rd, so this is no figure
for a quiet machine. The mean of the 2 s windows' p99 was 8.7 ms in the first two minutes, and 11.4 in the last six.
The nodes' peaks of memory added up to **7,354 MiB**, against about 4,900 in a minute's run. We did not record whether it still grew.
