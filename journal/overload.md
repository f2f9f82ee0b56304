# One rule for overload

## The problem

Load was shed in seven places. The line and the forwarder each had a bound and a detector of long queues, and the line also
dropped old requests. A shedder set a ceiling on clients' weight, a second formula set their share of the backlog, and
refused connections were slowed. A review could not say which of them would act when, and no test overloaded a whole network.

They also missed a case. Both detectors watched requests that had not yet been sent, but a few large requests fit into the frames
in flight and queue at the leader. Beside five such addresses [a bystander waited 392 ms, and 7% were refused](budgets.md).

## The rule

A gateway has one backlog: all that it has taken on and not answered, in units of about one request or 512 bytes.
**A message must leave as much room free as its client has waiting** (`internal/gateway/overload.go`).
The heaviest client therefore stops first, and what it must leave free is there for lighter ones. The rule costs a request
one compare-and-swap and two additions, beside the client's own two counters. Frequent refusals count as waiting too,
up to about 900 units ([why](#telling-a-light-client-from-many-heavy-ones)).

The room is 200,000 units, which also bounds memory. Every 50 ms the gateway reviews it:

| the backlog | the room |
| --- | --- |
| can be answered in 50 ms, or is at most 4,096 units of ordinary requests | grows by a quarter |
| is longer, and the leader has answered nothing | stays, since this is a failover or a stall |
| is longer, and falls | stays, or goes on shrinking if it had begun to |
| is longer, and has not fallen in twelve reviews | loses a third of its free part, and then three quarters of each answer's place |

Beside the rule, [a time limit](#a-time-limit-on-the-line) refuses what has waited too long. Three more things remain, and none of them refuses a request. The log's rate is a part of the leader's capacity, and the leader's
`queueBytes` bounds its memory. The forwarder's window keeps requests from [expiring in front of a very slow disk](resends.md).
The door cannot do that, because it learns only from answers that come in time.

## Options

Only the last was built.

| option | for and against |
| --- | --- |
| The room is the measured rate times a target delay, and nothing else | A failover's backlog would be refused as soon as answers came again. With a round trip above the target, a smaller room lowers the rate, which makes the room smaller still. |
| The same, above a measured base delay | In lasting overload the base is never seen, and two gateways would each take the other's queue for it. |
| The leader reports its queue | A leader that is short of cores has its queue in sockets and in the scheduler, where it cannot see it. |
| A queue for each client | Most of the wait is in frames that have left, and the flood would still be decoded. |
| **A room that shrinks only while a long backlog does not fall** | It needs no estimate of capacity. Its fixed floor of 4,096 units serves a round trip of up to about 200 ms at 13,000 requests a second. |

## Measured at first

    go test ./e2e -run 'OverloadFigures/sequencers-one' -measure -v

The test confines one role to one core: the only gateway, or all three sequencers together. It finds the capacity with a ramp, and
then offers three times that for 10 s, on 600 connections. A light client at another address sends 20 requests a second.
Each row is one run, on one machine with 32 cores. No run had an election, a broken promise, an unanswered request or a violation.

| short of cores | addresses | capacity | offered | served | refusals, p50 and p99 | light client's median, at worst and in the end | light client refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| sequencers | 1 | 50,000 | 150,000 | 46,200 (92%) | 0.8 and 5 ms | 1.6 s, 210 ms | 0 of 200 |
| sequencers | 200 | 50,000 | 150,000 | 43,900 (88%) | 0.9 and 174 ms | 2.1 s, 180 ms | 18 of 200 |
| gateway, with an earlier form of the rule | 1 | 40,000 | 90,000 | 22,800 (**57%**) | 99 and 461 ms | 1.5 s, 180 ms | 0 of 200 |
| gateway | 200 | 41,000 | 120,000 | 25,600 (**63%**; 38% in the last 4 s) | 126 and 612 ms | 3.5 s, 120 ms | 57 of 200 |

A gateway peaked at 1.1 to 1.3 GiB, of which it takes 1 GiB when it starts.

Five addresses sent free requests of 2 MB on 50 connections (`OverloadFigures/large`). Bystanders at 5,000 a second had no refusal,
a median of 64 to 98 ms in each second, and a p99 of at most 165 ms. The flood had 78% of its requests refused, and still kept the log at its rate.

At 44,000 a second, nothing was refused through a kill, a pause, a cut and a stall of the leader, and stalls of all disks for 0.7 and 2 s.

## What failed

- **Comparing the backlog with that of the last review.** In the model of the tests, each large request that came in looked like growth,
  and the room shrank until 0.5% of a bystander's requests were refused. Now the backlog is compared with its peak.
- **Halving the free room.** That cut past the margin between heavy and light connections of one address. A third does not.
- **Counting a message only once it was decoded.** Several large ones were each given the same room, and 1.6% of the bystanders'
  requests were refused. Now the room is reserved at the door.
- **A room of 150,000 units, of which a busy connection's address could take a third.** A stall of 2 s had 2,046 requests refused.
- **Giving back half of each answer's place.** A lone client's first backlog took 8 s to work off.

## Measured again, on a slower machine

These runs are of the present code, after the nodes stopped touching their memory ahead. The capacity is the best
second of each run's ramp. The offers were 81,000 and 108,000 a second, which proved to be 2.8 times that. The machine's speed varied
much from second to second. Each row is one run, and none had a broken promise, an unanswered request or a violation.

| short of cores | addresses | capacity | served | refusals, p50 and p99 | light client's median, at worst and in the end | light client refused | elections | gateways' peak |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sequencers | 1 | 39,000 (from the next row; its own ramp reached 29,700) | 35,700 (92%) | 0.9 and 9 ms | 3.7 s, 200 ms | **5** of 200 | **5** | 923 MiB |
| sequencers | 200 | 39,400 | 38,300 (97%) | 0.9 and 7 ms | 1.4 s, 280 ms | 0 of 200 | 0 | 813 MiB |
| gateway | 1 | 28,900 | 17,100 (**59%**) | 104 and 441 ms | 2.1 s, 310 ms | 0 of 200 | 0 | 377 MiB |
| gateway | 200 | 28,600 | 16,600 (**58%**) | 83 and 379 ms | 5.5 s, 430 ms | 0 of 200 | 0 | 599 MiB |

The light client's five failures came in a second in which 2,071 other requests ended as `unavailable`.
The elections do not come from counting refusals. Without that, the first row served 38,500 and had two elections.
In that run the followers lost touch with the leader several times, from the ramp's first second on. [The cause was found later](#elections-on-one-core).

## Telling a light client from many heavy ones

Beside 200 heavy addresses, each has about 20 units waiting, and at times none. While a backlog is worked off, each is admitted
about 30 times a second, which is hardly more than the light client asks. So what is waiting cannot tell them apart. What is refused can.
An address's refusals beyond 100 a second now add up to about 900 units to its load, and fade within a second (`internal/platform/ratelimit/load.go`).
An address that was never refused pays one atomic load for this.

| of the light client's 200 requests, with the gateway short of cores | refused in each run |
| --- | --- |
| before | 42, 44, 48, 52, 77; and 0 in three runs whose first backlog lasted to the end |
| with refusals counted | 0 in all six, of which three had worked off their first backlog well before the end |

These are all the runs with 200 addresses, with and without the remedies below. With the sequencers short of cores, 0 and 1 were refused, against 18 at first.

## A gateway that is short of cores

A profile at 90,000 a second shows where the one core goes: 23% to the kernel's reads and writes, 14% to parsing (6% is the check that
the text is valid JSON), 22% to recovering senders, and 11% to touching new memory, which was still done ahead. The 600 readers outnumber the
goroutines that serve, so all refusing is done first, and serving gets the rest. A request takes about 37 µs, and we estimate a refusal at 5 µs.
That predicts 69% served. For 80%, a refusal must take at most 3.4 µs, of which the kernel's read alone takes 1.3 to 2.

Three remedies were tried, with 200 addresses and 81,000 a second. None reached 80%, and **none was kept**.
A star marks a run beside two other networks, each with its own confined core. That was meant to save time, and made the runs vary more.

| remedy | served in each run, and its share of that run's capacity | verdict |
| --- | --- | --- |
| none, or only counting refusals | 15,600 (58%); 16,600 (58%); 10,600 (its ramp reached only 14,200); 7,100 (25%)\*; 14,300 (its ramp reached only 17,500)\* | |
| Do not check that a refused message is valid JSON | 19,700 (70%); 17,300 (67%)\* | The profile promises about 4 points, and the runs vary by more. Text that is not JSON would be answered with `overloaded`. It was [built later](#cheaper-refusals). |
| Leave a refused connection unread for 50 ms, and answer its refusals in one write | 14,300 (50%); 21,300 (77%)\*; with refusals counted, 13,900 (53%) and 10,700 (42%) | The kernel's share did not fall. A busy core already reads each connection only every 100 ms, and the cost is for each packet and byte. |
| A floor of 12,288 units | 9,400 (31%)\* | The run says nothing about the floor, since the first backlog lasted to its end. Waits would be three times as long. |
| the first two, with refusals counted | 18,300 (74%), while memory was still touched ahead | |
| all three, with a rest of 100 ms and refusals counted | 9,700 (47%)\* | |

With one address, 18,600 (69%) were served while memory was still touched ahead, and 19,200 (70%) later with the rest of 50 ms.
Where the sequencers were short of cores, that rest made the median refusal take 25 ms instead of 0.9.
They served 29,500 from one address, with five elections, and 35,000 from 200.

In five of these runs the gateway took on so much in the first second that requests waited 8 to 11 s, and in four of those the bench gave up on
some: 43, 964, 1,221 and 55,015. The forwarder's limit of 5 s did not cover the line before it.
Where memory was not touched ahead, such runs peaked at 520 to 790 MiB, and the others at less than 600. The cost of new pages may be the cause.

## Elections on one core

A copy of the code logged each burst of the event loop that took over 40 ms, with its processor time, page faults and stack.
It also logged each time that a follower forgot its leader, which it does after 96 ms of silence.

The leader's bursts took 100 to 230 ms, a few times a second, and its heartbeats wait for the end of a burst. On a shared core a commit
takes longer than 50 ms, so whenever one of the six chains closes a block, an entry is [late](late-entries.md). The leader places it anew, and
then decides all that was in flight at once. In a second run all 58 of the leader's runs of several entries were of this kind, most with 14 to 16
entries. It then sends their legs, and proposes as many new entries. That is 40 to 90 ms of processor time, on a third of a core.

Now the leader sends heartbeats between such entries, and again after their legs. Ordinary entries are decided one by one, and get none.

| with one address, one run each | followers forgot the leader | elections | served |
| --- | --- | --- | --- |
| before | 38 times | 4 | 24,500 |
| heartbeats between entries | 4 times | 0 | 33,400 |
| and after their legs, which is the final code | not logged | 0 | 26,900 |

The silences that remained in the second row began after the last entry, which is why the legs got a heartbeat too. What is served varies with the
machine's speed, so these runs show no gain there.

Other guesses were wrong, or minor:

- **The first burst of requests.** One election came in the ramp, and the long bursts went on to the end of the overload.
- **First touches of huge pages.** They added up to 80 ms to some bursts, but others took 150 ms with one or two page faults.
- **A follower that runs its loop and does not read.** Followers had bursts of 130 ms too, but a burst counts as only 12 ms of silence.

The leader could instead decide one entry in each burst, which would shorten the bursts themselves. That was not built. The rest could
become late again meanwhile, and each time the leader would wait for another commit with nothing new in flight.

## A time limit on the line

The limits of 3 s and 5 s now count from when the gateway took a request on. The line refuses what has waited 2 s, before recovery
and all in one turn. The reason is `overloaded`, since no sequencer has seen the request. A limit of 3 s there would let the gateway
recover requests that then expire unsent.

In a run with 200 addresses and this limit, the slowest refusal took 2.7 s and no second's p99 was above 2.6 s. Before, waits had reached 11 s.
The price is that the line does not know light clients from heavy ones: in that run the light client was refused 13 times of 200, and never before.

## Cheaper refusals

A single call that the door refuses has only its id validated. If the id is missing or not valid JSON, or the message is a batch, the whole
text is validated as before. So an answer is always valid JSON with the right id, but in overload, a call with a bad number or escape
elsewhere gets `overloaded` instead of a parse error.

The change was not measured by itself again. The earlier trials gave 67 and 70%, and the profile promised 4 points. Together with the
time limit, the first run served 15,800 of 26,200 (60%), so **no gain was shown** beyond what the runs vary.

## The final code

Each row is one run, and none had an election, a broken promise, an unanswered request or a violation.
The capacity is the best second of the run's own ramp. The offers were 108,000 and 81,000 a second.

| short of cores | addresses | capacity | served | refusals, p50 and p99 | light client's median, at worst and in the end | light client refused | gateways' peak |
| --- | --- | --- | --- | --- | --- | --- | --- |
| sequencers | 1 | 25,800 | 26,900 (104%) | 1.1 ms and **3.1 s** | 3.4 s, **2.5 s** | **41** of 200 | 962 MiB |
| sequencers | 200 | 22,400 | 27,300 (122%) | 1.0 ms and **3.0 s** | 3.5 s, 460 ms | 9 of 200 | 897 MiB |
| gateway | 1 | 21,600 | 14,300 (**66%**) | 150 ms and **2.7 s** | 2.2 s, 400 ms | **23** of 200 | 434 MiB |
| gateway | 200 | 18,900 | 13,900 (**74%**) | 129 ms and **2.8 s** | 2.4 s, **1.2 s** | **44** of 200 | 526 MiB |

All four ramps were slower than the earlier ones, so the offers were 3.8 to 4.8 times the capacity, and the shares flatter. Against the
earlier capacities, the sequencers served 68 and 69%, and the gateway 49%. The earlier code was not run in turn with this one, so these runs
do not prove that the machine alone is to blame. But the earlier code's ramp had reached only 28,400 a few minutes before, with the sequencers confined.

The slow refusals are of the first backlog, which met the time limits. The slowest took 4.2 s. With 200 addresses, the light client was also
refused in the ramps, 40 and 14 times of 140. Just above the capacity, each address is refused too seldom to look heavy.

## Left

- **A gateway that is short of cores misses the 80%.** Finding only the id of a refused message was not tried; by the estimate above it
  would just fall short. Nor was giving the line the core before the readers.
- **The first second of overload is taken for a burst.** Working that off takes 3 to 5 s, and in two runs above more than 9.
  What expires meanwhile is refused late, light clients' requests too. Ending the burst when the line is 600 ms long was not tried,
  because one stall of the gateway's machine would look the same.
- **The leader's bursts are still long** when entries are placed anew. They no longer silence it, but one long page fault or stall still can.
- **Addresses that are each refused less than 100 times a second** still look like light clients.
