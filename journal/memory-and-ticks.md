# Taking memory back, and what the slowest threads wait behind

**Decided:** The rate limits' tables are allocated as they are used, and heaps keep less spare room. steady.json then took
4,883 MiB, against 5,568 to 5,800 in release 3. **Latency and processor time are unchanged, and miss their goals.**

All figures are from 32-core virtual machines without AVX-512, at 40,000 requests a second, with one run each. "5.9 / 12.7" is
p50 / p99 in ms. Every audit was clean, and no promise broke.

## Memory

Most of release 3's growth was in the chains: 365 MiB, of which [populating ahead](tail.md) explains up to 192. Each oracle has
a new index of 16 MiB. We did not attribute the rest. Heap profiles also showed that every port had 11 MiB of nearly empty
tables for its rate limits, about 300 MiB in all, and huge pages make those resident.

1. The tables get a page of 64 slots at its first use, so their bound and their collisions stay the same. A heap is populated
   ahead by at most a quarter of its allowance for garbage. That of members and oracles is 24 MiB, not 48.
2. The allowance of gateways is 160 MiB, not 192, and that of chains 32, not 48.

| build | seconds | p50 / p99 | cores | MiB | chains | gateways | oracles | sequencers | members |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 12 | 5.9 / 12.7 | 12.3 | 4,749 | 1,051 | 693 | 491 | 1,611 | 901 |
| step 1, that machine's first run | 12 | 6.3 / 16.6 | 14.1 | 4,207 | 789 | 663 | 443 | 1,535 | 776 |
| step 1 | 12 | 5.7 / 12.0 | 12.2 | 4,171 | 827 | 661 | 473 | 1,479 | 728 |
| both steps, another machine's first run | 60 | 5.4 / 12.9 | 12.8 | 4,883 | 1,001 | 595 | 469 | 2,025 | 791 |

We did not measure the parts of a step by themselves. The margin to 4,900 is thin: a run of 63 s with a slow disk took 4,999.
The last row's worst 10 s had a p99 of **17.2**. First runs were slow before too, but we did not compare them with and without
the smaller lead of the chains' heaps. We did not run double.json.

## What gained nothing

- **Garbage collection is not the tail.** Four times the allowance in gateways, sequencers and chains gave 5.7 / 12.2 and 12.1
  cores, against 5.7 / 12.0 and 12.2.
- **Profile-guided optimization** gave 5.9 / 12.4 and 12.2 cores. Most time is in the kernel and in assembly. The profile had all
  nodes of release 3, on another machine. It would also compile every package a second time, so we left it out.
- **A sweep** switched these on and off for 128 slots of 1 s. Effects are in percent, and the errors 2.7, 5.3 and 1.3.

| | p50 | p99 | processor |
| --- | --- | --- | --- |
| a gateway's new goroutines are pushed out of `runnext` | −0.9 | −3.2 | +0.5 |
| so are signers and event loops | +1.1 | +4.0 | +1.4 |
| a core for every 4 senders to recover, not 8 | +0.9 | +1.7 | +2.4 |
| the recovery's worker does not run the event loop | −0.7 | +2.9 | +3.4 |
| nor does a chain's reader | +0.7 | +1.1 | +0.4 |
| an entry every 0.6 ms, not 0.9 | −5.0 | +3.4 | +4.4 |
| `sched_yield` at each pass of recovery, and every 128th of a check | −1.2 | +1.1 | +1.6 |

## Why `decode` and `delivery` have a p99 of 4 ms

Our machines' kernel ticks every 4 ms. A thread that is queued behind another, and does not preempt it at once, can wait for that
tick whatever its time slice. In a trace of 2 s, threads of gateways and chains waited for over 2 ms about 220 times. **146 of
those waits were behind a chain's thread that had run for over 1.5 ms**, 27 behind such a gateway's, and 22 behind a member's or
an oracle's. We take the chains' long runs for the verifying and executing of 22 ms of legs, for which we had believed that no
receipt waits.

So four remedies took turns with the base, for 13 slots of 1 s each. Effects are in percent, with two standard errors. The base
came first in each round, and latency fell during the runs, which flatters all rows a little.

| | p50 | p99 | processor |
| --- | --- | --- | --- |
| [chains yield their core](yielding-chains.patch) after every 16 keys or 64 legs | −5 ± 1 | −7 ± 7 | +0.5 |
| the gateways' recovery and the leader's check yield too | −2 ± 2 | −4 ± 12 | +0.1 |
| chains gather legs for 7 ms, not 22 | −1 ± 3 | −9 ± 6 | +0.7 |
| chains gather legs for 12 ms | 0 ± 2 | −5 ± 6 | +0.4 |

**We have not kept the yielding, although it gains.** On a full host a thread that yields may get less time, and a chain that falls
behind breaks promises. It needs runs of double.json and lag.json first. The patch is the trial without its switch.

The same sweep on a host that withheld 7 to 19 cores showed nothing, and its first run served only 77%. A slow disk spoiled the p99
of another sweep. There, real-time priority lowered the p50 from 5.7 to 4.9, and cores of its own for the load did not.

## The distance to the roofline

The floor takes 1.8 / 3.2, so the full run is 3.0 and 4.0 times that, against a goal of 2.2. A request still costs about 305 µs,
against a goal of 200.
