# One rule for overload

[standing-queue.md](standing-queue.md) has replaced the reviews of the capacity that this page describes.

A gateway sheds load by one rule: it accepts a message only if as much capacity stays free as that message's client
already has waiting. The rule replaced seven separate mechanisms, among them the shedding in
[limits.md](limits.md#shedding), and it still holds. A gateway that is itself short of cores misses the target of
serving 80% of its capacity.

In the rule, *capacity* is the limit on a gateway's backlog, in units. In the measurements, *capacity* is the highest
rate that the network can serve, in requests a second.

## The problem

Load was shed in seven places. The recovery queue, where requests wait for their senders to be recovered, had a bound
and a detector of long queues, and it also dropped old requests. The forwarder, which sends frames to the leader, had a
bound and such a detector too. A shedder set a ceiling on each client's weight, a second formula set each client's share
of the backlog, and refused connections were slowed. A review could not say which of these mechanisms would act when,
and no test overloaded a whole network.

The mechanisms also missed a case. Both detectors watched requests that had not yet been sent. But a few large requests
fit into the frames in flight, and so queue at the leader. Beside five addresses that sent such requests,
[a bystander waited 392 ms, and 7% were refused](budgets.md).

## The rule

A gateway has one backlog, which is everything that it has accepted and not yet answered. The backlog is counted in
units of about one request or 512 bytes. **A message must leave as much capacity free as its client has waiting**
(`internal/gateway/overload.go`). The heaviest client is therefore refused first, and the capacity that it must leave
free is there for lighter clients. The rule costs a request one compare-and-swap and two additions, beside the client's
own two counters. Frequent refusals also count as waiting work, up to about 900 units
([why](#telling-a-light-client-from-many-heavy-ones)).

The capacity is 200,000 units, which also bounds memory. Every 50 ms the gateway reviews the capacity as follows:

| the backlog | the capacity |
| --- | --- |
| can be answered in 50 ms, or is at most 4,096 units of ordinary requests | grows by a quarter |
| is longer, and the leader has answered nothing | stays, since this is a failover or a stall |
| is longer, and falls | stays, or goes on shrinking if it had begun to |
| is longer, and has not fallen in twelve reviews | loses a third of its free part, and then three quarters of the units that each answer frees |

Beside the rule, [a time limit](#a-time-limit-on-the-recovery-queue) refuses requests that have waited too long. Three
more limits remain, and none of them refuses a request. The log's rate limit is part of what the leader can serve. The
leader's `queueBytes` bounds the leader's memory. The forwarder's send window keeps requests from
[expiring in front of a very slow disk](resends.md). The load shedder cannot do that last job, because it learns only
from answers that come in time.

## Options

Only the last option was built.

| option | for and against |
| --- | --- |
| The capacity is the measured rate times a target delay, and nothing else | A failover's backlog would be refused as soon as answers came again. With a round trip above the target, a smaller capacity lowers the rate, which makes the capacity smaller still. |
| The same, above a measured base delay | In lasting overload the base is never seen, and two gateways would each take the other's queue for the base delay. |
| The leader reports its queue | A leader that is short of cores has its queue in sockets and in the scheduler, where it cannot see it. |
| A queue for each client | Most of the wait is in frames that have already been sent, and the flood would still be decoded. |
| **A capacity that shrinks only while a long backlog does not fall** | It needs no estimate of the rate that can be served. Its fixed floor of 4,096 units serves a round trip of up to about 200 ms at 13,000 requests a second. |

## Measured at first

    go test ./e2e -run 'OverloadFigures/sequencers-one' -measure -v

The test confines one role to one core: either the only gateway, or all three sequencers together. It finds the capacity
with a ramp, and then offers three times that rate for 10 s, on 600 connections. A light client at another address sends
20 requests a second. Each row is one run, on one machine with 32 cores. No run had an election, a broken promise, an
unanswered request or a violation in the audit.

| short of cores | addresses | capacity | offered | served | refusals, p50 and p99 | light client's median, at worst and in the end | light client refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| sequencers | 1 | 50,000 | 150,000 | 46,200 (92%) | 0.8 and 5 ms | 1.6 s, 210 ms | 0 of 200 |
| sequencers | 200 | 50,000 | 150,000 | 43,900 (88%) | 0.9 and 174 ms | 2.1 s, 180 ms | 18 of 200 |
| gateway, with an earlier form of the rule | 1 | 40,000 | 90,000 | 22,800 (**57%**) | 99 and 461 ms | 1.5 s, 180 ms | 0 of 200 |
| gateway | 200 | 41,000 | 120,000 | 25,600 (**63%**; 38% in the last 4 s) | 126 and 612 ms | 3.5 s, 120 ms | 57 of 200 |

A gateway's memory peaked at 1.1 to 1.3 GiB, of which it took 1 GiB when it started.

In another test, five addresses sent requests of 2 MB that cost them nothing, on 50 connections
(`OverloadFigures/large`). Bystanders at 5,000 requests a second had no refusal, a median of 64 to 98 ms in each second,
and a p99 of at most 165 ms. The flood had 78% of its requests refused, and still kept the log at its rate limit.

At 44,000 requests a second, nothing was refused while the leader was killed, paused, cut off and stalled, nor during
stalls of all disks for 0.7 and 2 s.

## What failed

- **Comparing the backlog with its size at the last review.** In the tests' model, each large request that arrived
  looked like growth, and the capacity shrank until 0.5% of a bystander's requests were refused. Now the backlog is
  compared with its peak.
- **Halving the free capacity.** That step was larger than the margin between heavy and light connections of one
  address. A step of a third is not.
- **Counting a message only once it was decoded.** Several large messages were each given the same free capacity, and
  1.6% of the bystanders' requests were refused. Now the load shedder reserves capacity before a message is decoded.
- **A capacity of 150,000 units, of which a busy connection's address could take a third.** During a stall of 2 s, 2,046
  requests were refused.
- **Giving back half of the units that each answer frees.** A lone client's first backlog took 8 s to work off.

## Measured again, on a slower machine

These runs came after the nodes had stopped touching their memory ahead of use. The capacity is the best second of each
run's ramp. The offered rates were 81,000 and 108,000 a second, which proved to be 2.8 times the capacity. The machine's
speed varied much from second to second. Each row is one run, and no run had a broken promise, an unanswered request or
a violation.

| short of cores | addresses | capacity | served | refusals, p50 and p99 | light client's median, at worst and in the end | light client refused | elections | gateways' peak |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sequencers | 1 | 39,000 (from the next row; its own ramp reached 29,700) | 35,700 (92%) | 0.9 and 9 ms | 3.7 s, 200 ms | **5** of 200 | **5** | 923 MiB |
| sequencers | 200 | 39,400 | 38,300 (97%) | 0.9 and 7 ms | 1.4 s, 280 ms | 0 of 200 | 0 | 813 MiB |
| gateway | 1 | 28,900 | 17,100 (**59%**) | 104 and 441 ms | 2.1 s, 310 ms | 0 of 200 | 0 | 377 MiB |
| gateway | 200 | 28,600 | 16,600 (**58%**) | 83 and 379 ms | 5.5 s, 430 ms | 0 of 200 | 0 | 599 MiB |

The light client's five failures came in a second in which 2,071 other requests ended as `unavailable`. The elections
were not caused by counting refusals as load: without that counting, the first row's test served 38,500 a second and had
two elections. In that run the followers lost contact with the leader several times, from the ramp's first second on.
[The cause was found later](#elections-on-one-core).

## Telling a light client from many heavy ones

When there are 200 heavy addresses, each has about 20 units waiting, and at times none. While a backlog is worked off,
each heavy address is admitted about 30 times a second, which is hardly more than the light client asks for. So the
amount of waiting work cannot tell heavy and light clients apart, but the number of refusals can. An address's refusals
beyond 100 a second now add up to about 900 units to its load, and that addition fades within a second
(`internal/platform/ratelimit/load.go`). For an address that was never refused, this costs one atomic load.

| of the light client's 200 requests, with the gateway short of cores | refused in each run |
| --- | --- |
| before | 42, 44, 48, 52, 77; and 0 in three runs whose first backlog lasted to the end |
| with refusals counted | 0 in all six, of which three had worked off their first backlog well before the end |

The table covers all the runs with 200 addresses, with and without the remedies below. With the sequencers short of
cores, 0 and 1 of the light client's requests were refused, against 18 at first.

## A gateway that is short of cores

A profile at 90,000 requests a second shows where the gateway's one core goes. The kernel's reads and writes take 23%.
Parsing takes 14%, and that includes 6% for checking that the text is valid JSON. Recovering senders takes 22%, and
touching new memory, which was still done ahead of use, takes 11%. The 600 reading goroutines outnumber the goroutines
that serve requests, so all refusing is done first, and serving gets the remaining time. Serving a request takes about
37 µs, and we estimate a refusal at 5 µs. Those figures predict that 69% of the capacity is served. To reach 80%, a
refusal may take at most 3.4 µs, of which the kernel's read alone takes 1.3 to 2 µs.

We tried three remedies, with 200 addresses and 81,000 requests a second. None reached 80%, and **none was kept**. A
star marks a run that was made beside two other networks, each with its own confined core. Running them together was
meant to save time, and made the runs vary more.

| remedy | served in each run, and its share of that run's capacity | verdict |
| --- | --- | --- |
| none, or only counting refusals | 15,600 (58%); 16,600 (58%); 10,600 (its ramp reached only 14,200); 7,100 (25%)\*; 14,300 (its ramp reached only 17,500)\* | |
| Do not check that a refused message is valid JSON | 19,700 (70%); 17,300 (67%)\* | The profile promises about 4 points, and the runs vary by more. Text that is not JSON would be answered with `overloaded`. It was [built later](#cheaper-refusals). |
| Leave a refused connection unread for 50 ms, and answer its refusals in one write | 14,300 (50%); 21,300 (77%)\*; with refusals counted, 13,900 (53%) and 10,700 (42%) | The kernel's share did not fall. A busy core already reads each connection only every 100 ms, and the cost is for each packet and byte. |
| A floor of 12,288 units | 9,400 (31%)\* | The run says nothing about the floor, since the first backlog lasted to its end. Waits would be three times as long. |
| the first two, with refusals counted | 18,300 (74%), while memory was still touched ahead | |
| all three, with a delay of 100 ms and refusals counted | 9,700 (47%)\* | |

With one address, 18,600 a second (69%) were served while memory was still touched ahead, and 19,200 (70%) were served
later, with refused connections left unread for 50 ms. When the sequencers were short of cores, that delay made the
median refusal take 25 ms instead of 0.9 ms. The sequencers then served 29,500 a second from one address, with five
elections, and 35,000 from 200 addresses.

In five of these runs the gateway accepted so much in the first second that requests waited 8 to 11 s. In four of those
runs the bench gave up on some requests: 43, 964, 1,221 and 55,015. The forwarder's time limit of 5 s did not cover the
recovery queue in front of the forwarder. Where memory was not touched ahead, such runs peaked at 520 to 790 MiB, and
the other runs at less than 600 MiB. The cost of new pages may be the cause.

## Elections on one core

A *burst* is one uninterrupted run of the event loop. A trial build logged each burst that took over 40 ms, with its
processor time, page faults and stack. The build also logged each time that a follower forgot its leader, which a
follower does after 96 ms of silence.

The leader's bursts took 100 to 230 ms, a few times a second, and the leader's heartbeats wait for the end of a burst.
On a shared core a commit takes longer than 50 ms, so an entry is [late](late-entries.md) whenever one of the six chains
closes a block. The leader places that entry anew, and then decides all the entries that were in flight at once. In a
second run, the leader decided several entries together 58 times, always for this reason, and mostly 14 to 16 entries.
The leader then sends their legs and proposes as many new entries. All that is 40 to 90 ms of processor time, on a third
of a core.

Now the leader sends heartbeats between such entries, and again after it has sent their legs. Ordinary entries are
decided one by one, and need no extra heartbeat.

| with one address, one run each | followers forgot the leader | elections | served |
| --- | --- | --- | --- |
| before | 38 times | 4 | 24,500 |
| heartbeats between entries | 4 times | 0 | 33,400 |
| and after their legs, which is the final code | not logged | 0 | 26,900 |

The silences that remained in the second row began after the last entry, which is why we added a heartbeat after the
legs too. The rate served varies with the machine's speed, so these runs show no gain in that rate.

Our other guesses at the cause were wrong, or minor:

- **The first surge of requests.** One election came during the ramp, and the long bursts went on to the end of the
  overload.
- **First touches of huge pages.** They added up to 80 ms to some bursts, but other bursts took 150 ms with only one or
  two page faults.
- **A follower that runs its event loop and does not read its sockets.** Followers had bursts of 130 ms too, but a burst
  counts as only 12 ms of silence.

The leader could instead decide one entry in each burst, which would shorten the bursts themselves. We did not build
that. The remaining entries could become late again in the meantime, and each time the leader would wait for another
commit with nothing new in flight.

## A time limit on the recovery queue

The time limits of 3 s and 5 s now count from when the gateway accepted a request. The recovery queue refuses every
request that has waited 2 s, all in one batch and without recovering their senders. The reason given is `overloaded`,
because no sequencer has seen the request. A limit of 3 s in that queue would let the gateway recover the senders of
requests that then expire unsent.

In a run with 200 addresses and this limit, the slowest refusal took 2.7 s, and no second had a p99 above 2.6 s. Before
the limit, waits had reached 11 s. The price is that the recovery queue cannot tell light clients from heavy ones. In
that run the light client was refused 13 times out of 200, whereas without the limit it had not been refused.

## Cheaper refusals

When the load shedder refuses a single call, the gateway validates only the call's id. If the id is missing or is not
valid JSON, or if the message is a JSON-RPC batch, the whole text is validated as before. So an answer is always valid
JSON with the right id. But in overload, a call with a bad number or escape elsewhere gets `overloaded` instead of a
parse error.

We did not measure this change by itself again. The earlier trials gave 67 and 70%, and the profile promised 4
percentage points. Together with the time limit, the first run served 15,800 of a capacity of 26,200 (60%), so **no gain
was shown** beyond the variation between runs.

## The final code

Each row is one run, and no run had an election, a broken promise, an unanswered request or a violation. The capacity is
the best second of the run's own ramp. The offered rates were 108,000 and 81,000 a second.

| short of cores | addresses | capacity | served | refusals, p50 and p99 | light client's median, at worst and in the end | light client refused | gateways' peak |
| --- | --- | --- | --- | --- | --- | --- | --- |
| sequencers | 1 | 25,800 | 26,900 (104%) | 1.1 ms and **3.1 s** | 3.4 s, **2.5 s** | **41** of 200 | 962 MiB |
| sequencers | 200 | 22,400 | 27,300 (122%) | 1.0 ms and **3.0 s** | 3.5 s, 460 ms | 9 of 200 | 897 MiB |
| gateway | 1 | 21,600 | 14,300 (**66%**) | 150 ms and **2.7 s** | 2.2 s, 400 ms | **23** of 200 | 434 MiB |
| gateway | 200 | 18,900 | 13,900 (**74%**) | 129 ms and **2.8 s** | 2.4 s, **1.2 s** | **44** of 200 | 526 MiB |

All four ramps were slower than the earlier ones. So the offered rates were 3.8 to 4.8 times the capacity, and the
percentages look better than they are. Measured against the earlier capacities, the sequencers served 68 and 69%, and
the gateway 49%. We did not run the earlier code alternately with this code, so these runs do not prove that the machine
alone is to blame. But a few minutes before, the earlier code's ramp had reached only 28,400 with the sequencers
confined.

The slow refusals belong to the first backlog, which ran into the time limits. The slowest took 4.2 s. With 200
addresses, the light client was also refused during the ramps, 40 and 14 times out of 140. Just above the capacity, each
address is refused too seldom to look heavy.

## What is left

- **A gateway that is short of cores misses the target of 80%.** We did not try parsing only as far as the id of a
  refused message; by the estimate above, that would just fall short. Nor did we try giving the recovery queue the core
  before the readers.
- **The first second of overload is mistaken for a short surge.** Working off that backlog takes 3 to 5 s, and took more
  than 9 s in two runs above. Requests that expire meanwhile are refused late, including those of light clients. We did
  not try declaring overload when the recovery queue is 600 ms long, because one stall of the gateway's machine would
  look the same.
- **The leader's bursts are still long** when entries are placed anew. They no longer silence the leader, but one long
  page fault or stall still can.
- **Addresses that are each refused less than 100 times a second** still look like light clients.

## How to measure it

    go test ./e2e -run OverloadFigures -measure -v

This confines a gateway, or the sequencers, to one core with `taskset`, and aims to offer three times their capacity,
from one IP address and from 200. For each second, it prints what the flood and a light client got. The capacities in
`e2e/overload_test.go` suit one particular machine. Each run begins with a rising rate, from which you can read your
own.
