# An independent check of the lead and of overload

It covers [the one rule for who leads](../quickest-leads.md) and [the budgets](../one-rate-for-all-gateways.md). Its author wrote neither,
but did write the fixes below, which nobody else has checked. The host had a load of 130 to 190, so **no latency here counts**.

## The promises

The brief allows 3 s for a failover, wants work refused and not overcommitted, and lets no promise be lost.

| promise | result |
| --- | --- |
| No promise breaks, and every request is answered (G16 to G18) | Held in five of six runs of real processes (see below): 7.2 million requests, none unanswered, and clean audits. |
| A failover takes at most 3 s (G17) | Held with all nodes 150 ms apart: gaps of 1.4 s after a kill, and 2.2 s after a pause. That is far over G18's 500 ms, which names no distance. |
| A slow leader makes way within 3 s, and nothing is shed meanwhile (G58) | Held at 25,000 a second, once each: 80 ms away, fsyncs of 50 and of 200 ms, and stopped 90% of the time. |
| The lead does not flap (G58) | Held in the simulation. Missed on the crowded host: [3183](../bugs/3183-lead-goes-round-on-a-crowded-host.md), open. |
| All is normal 2 s after overload (G16) | Missed: bug 2921, partly fixed. |
| Light clients stay quick in a flood (G16) | Missed: [3180](../bugs/3180-flood-of-mid-sized-requests-undoes-the-cut.md), fixed. |
| Overload is refused quickly (G16) | Missed: [3181](../bugs/3181-outbid-leader-that-stays-sheds-nothing.md), fixed. The queue stayed bounded, at 2 s. |
| Most of the capacity is served (G16) | Missed: [3182](../bugs/3182-cut-starves-a-leader-that-has-just-become-distant.md), open. |

In the simulation of the cores, 60 seeds each played four random mixtures of slow disks (10 to 200 ms) and distances (16 to 300 ms), at up to
two sequencers. In none of the 240 did the lead move after the first 3.5 s, and it never stayed with the only slow one. In seven, each with
two slow sequencers and one at least 150 ms away, the term rose by 2 to 6 at first, and one had no leader after 3.5 s. Every rule held.

## Refusals that outlast their cause

`workloads/failover.json` at 40,000 a second on 18 cores, with other faults: the leader is paused for 4 s at 7 s. From 19 s to 37 s the sequencers
are 20 ms from everything, and for the first 3 s of that their fsyncs take 250 ms. Each row is one run, and the host's load differed between them.

| version | seconds with refusals after the pause | refused as overloaded from 24 s to 36 s |
| --- | --- | --- |
| before | 8 | 61% |
| two unfinished versions of the fix | 0; 0 | under 1%; under 1% |
| the fix | 3 | 3%, in spells of up to 2 s |

One unfinished version refused 56% in the second after that span, when the round trip rose to 340 ms with whole budgets. The run with slow
leaders and a distant failover also had an unfinished version.

A trace of each review showed the capacity at 19,000 units a second for 15 s, where the network had served 55,000. After the pause it was about
48,000, and the host was near its limit even without a fault. So **the pause's eight seconds were probably in part true overload**.

In the gateway's model, a leader had 40% of its speed for 3 s, and then all of it at a round trip of 30, 60 or 100 ms, under 80% or 93% of its
capacity. Before, eight of twelve such cases still refused 41 to 63% after 6 s. Now ten refuse nothing after 1 s, and two, at 100 ms, take 3 and 4 s.

## What failed

- **To widen every second until the round trip grows.** The round trip lags, so the budgets ran away, and light clients waited for seconds.
- **To try half as much again in every flood.** That broke the limits for light clients. So it is done only below the rate before the cut.
- **To try again while the last try's queue still stood.** With three gateways and a leader that stayed slow, waits crept up to 1.1 s. A
  cut must now have been tight first. The rest of that creep came from gateways that took the swings of their own rates for starvation.

In twelve floods behind a leader that stayed slower, a light client's longest wait after 9 s was 73 to 346 ms before, and is 75 to 452.

## One flood that proves nothing

A sixth run, with the fixes, offered 120,000 a second for 10 s. All its processes together got 5 cores, and the generator sent up to 25 s
late. No promise broke, but **its audit failed**: 973,095 requests counted as unanswered, and it saw no receipt for 13.9 s (G17). The lead
moved six times. A gateway's trace shows answers until the end, so we take it for requests that had timed out before they were sent. We did not
prove that, and did not repeat the run.

## Not covered

A sound flood on real processes, so 3180 and 3181 are shown only in the model. 80,000 a second. Loss, a named zone, five sequencers, slow members,
chains and gateways, and gateways whose clocks differ, which then do not try wider cuts together.
