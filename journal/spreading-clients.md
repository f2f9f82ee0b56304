# Spreading clients over the gateways

Each client has its own order of gateways, settles at a random one of those that it was given, and moves at random times. That still holds.

## The problem

On separate machines, three healthy gateways ended up with 1,337, 671 and 5 connections ([bug 4106](bugs/4106-clients-move-in-a-herd.md)).
We built a model of 150 clients with the same three gateways, on a virtual clock, from the shipped code. Each calls four times a second.

| Go client | before | now, as the test demands |
| --- | --- | --- |
| 2 s after the start | 150, 0, 0 | each has at least a third of an even share |
| the first gateway is dead | 0, 150, 0 | the same, of the other two; no call fails |
| it limps, and the second is 1 ms nearer than the third | all at the second within 1.5 s | under two thirds have left by then; then as above |
| it serves only 50 of the clients | two thirds of all calls are refused, for ever | none after 5 s, and nobody moves any more |
| all say `overloaded` | one attempt a call | the same |
| all say `unavailable` | 298 attempts a call | at most 75 |

The SDK's model gave the same before, with 271 attempts a call.

On a real network with 600 of the generator's connections and three gateways, killing one left 402 and 202 before, and 307 and 301 now.

## The options

These were judged by reasoning, and only the chosen ones were built.

| question | option | why, or why not |
| --- | --- | --- |
| Where to begin | At a random gateway | Users put the nearest first, and nothing would take a client from a distant gateway that is near the leader. |
| | **At the first, and after 0.5 to 1 s at a drawn one, if probes show it as quick** | A short program makes no further call. |
| | Also at gateways that only the network lists | The given URL may be a proxy that the user wants to pass. |
| After `overloaded` | Send the call to the next gateway | If the leader is the limit, that multiplies the flood by the number of gateways. |
| | Move, and go back as after a failure | The gateway looks well as soon as enough have left, so it would be overloaded again and again. |
| | **Move later calls, and stay unless the new gateway is slower** | Only refused clients move, ever more seldom, so the crowd comes to rest. |
| Going back | A wait that doubles up to 5 minutes | After a few faults, a healthy gateway stays empty that long. |
| | **Up to 30 s** | A flapping gateway catches a client about once a minute. |

A move changes only where the next call goes. A pipeline has one batch under way on each chain, so its order holds (G12). The load
generator changes its connection when no answer is owed. It sends requests again only if a limping gateway gives it no such moment in 200 ms.

**A wrong first version** let a client settle at its drawn gateway whenever a failure had taken it there, with no comparison. An older test caught that.

## What is left

- A stream stays at the gateway where it began. One that is opened in a client's first second is at the first gateway.
- Clients whose own gateway stays dead do not spread again when a third one comes back, unless theirs is overloaded.
- The generator's clients share their probes, and avoid a gateway that has just refused any of them. Real clients cannot.
