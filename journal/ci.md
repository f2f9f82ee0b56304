# A CI of twelve minutes

`make test` runs lanes in stages, and each real network waits for the cores that it names. No seed, limit or workload
changed. The lists that every change used to edit are generated.

## The problem

At 3f7daad9, `make test` took 1,687 s on 32 cores, with many results cached. It ran six commands in series, and the first
failure hid the rest. No test's time was printed.

## Where the time goes

These figures are from a machine that others kept busy, with a load of 20 to 150, and whose host withheld up to half of the
cores. So they are high, and rough.

| lane | core-minutes | what bounds it |
| --- | --- | --- |
| `networks` | over 100 | About 75 networks, which hold their cores for 2,400 s in all. Most use 2 to 3 cores, and the busiest 4. |
| `whole` | 89, in a run whose pinned tests ended early | Cores. A seed took 7 to 39 s, and 0.6 to 3.3 GB. |
| `units` | 30 | The packages take 1,690 s in all, and the longest 180 s. One uses a core on average. |
| `cores`, `shared-work` | 13 | Cores. |

So the networks were the cause. Four ran at once, which makes 600 s at best, and less than that ran while the serial tests did.
The unit tests that sleep were not: they fit beside the networks.

## What we changed

| change | gain by itself |
| --- | --- |
| A network takes 5 cores, a busy one 8, and a flood 16. It was 8 for each, and the whole machine for the stuffer. | Five or six run at once, and not four. |
| The unit tests run beside the networks, five packages at once, each with eight threads. | Their stage is gone. |
| The race detector no longer sleeps for 1 s at the end of each process. | A command takes 0.1 s, and not 1.1 s. The test of adding gateways takes 23 s, and not 42 s. |
| The ten longest tests of `e2e` get cores first, and packages take turns. Six more tests are parallel. | Not measured. |
| All tests of whole nodes share one pool of seeds, and the search for a pinned bug plays ahead. | Not measured. |

Without that sleep, a test's steps follow each other sooner, as they always have on machines that are too small for the detector.
A race in the last second of a process that has already finished its work is no longer seen.

## Before and after

| | time |
| --- | --- |
| 3f7daad9 on 32 cores, with many results cached | 1,687 s |
| d5d5ae0a on 32 cores, with no result cached, in a new clone | **879 s, which misses 720 s**: 96 for the first stage with its builds, 242 for the second, and 530 for the third |
| dd45444d, likewise | **925 s**: 73, 270 and 572 |
| The third stage on 8 busy cores | 2,032 s |
| `make check` after a change to the gateway, the slowest package, on 3 cores | 95 s |

The third stage is bound by the networks' wait for cores: its units end after 344 s. We had estimated 7 to 8 minutes for it.

The gateway's four longest waits are skipped in `make check`, which took 146 s with them. Nothing has been run on two cores.

## What failed

- **Seeds at the lowest priority, beside the networks.** By the sums that takes ten minutes. We built it, with `chrt --idle`. But
  three tests of networks failed while other work with `nice 19` filled the machine, and we went back to stages. We blamed the
  host, which withheld 19% of the cores. That was a wrong guess: Linux shares cores between sessions first, so `nice` had done
  nothing, and the host's withholding came and went by itself. Two of the three tests also had too few cores. So the design is
  not refuted. It is the next to try on a quiet machine, since it would hide most of the second stage.
- **Both simulations in one stage.** The machine ran out of memory while it held other seeds too. The simulation of the cores had
  29 GB, since it lets its heap grow ninefold.
- **A network for every four cores**, as before [idle.md](idle.md). See the three tests above. On busy cores, release 5 itself
  failed 4 of 13 runs of a test that allows no refusal. Those tests remain the first to fail on a host that stalls.
- **Times from the events of `go test -json`.** The end of a parallel test is printed only when another line follows, which can
  be minutes later. The report uses Go's own count.

## What the runs found

- The simulation of the cores failed on 6 cores, at 3f7daad9 too: its 210 seeds missed a refusal that it demands. It now plays 400
  on every machine. Only one request in those gets `sender_recovering`, so a change of the stories can fail it again.
- [Bug 2300](bugs/2300-a-flood-of-reads-shuts-out-a-bystander.md), and that
  [an allowance of 300 ms](limits-by-any-clock.md) was too short.

## What we left

- No test moved to `testing/synctest`. The longest waits are in the gateway's and the clients' tests, which use real sockets. They
  would need a network in memory, and gain `make test` nothing.
- No network lost a chain. That would change the load of the fault tests, and a network's time, not its cores, is what is scarce.
- A seed of whole nodes collects garbage only every 2 to 4 GB. Collecting more often would let a smaller machine play more at once.

## The generated lists

The known issues and the index of bugs come from the bugs' files, and the guarantees' tests from a mark at each test. A list has
no total, one line for each entry, and lies between two marks that the generator overwrites, conflicts included. Git's `union`
merge would need no command, but would keep both versions of a changed line.

Of the 15 bugs that were filed as limits, five had no full proof, and became known issues again: 1372, 1503, 1505, 1509 and 1850.

## The networks have the machine to themselves

The networks count on all cores, but the unit tests, the engine's and the gateway's model of overload ran beside them, uncounted, and so did the first build of each earlier
release. Those lanes now have the stage before, with one package for every three cores, and the first stage builds the earlier releases. Taking eight cores from the networks
would instead have cost two of six networks for the whole stage, or about five minutes by the sums. The report now ends with every test and check that was skipped, and why.
