# Fixing a request's limits at the call

## The problem

`maxBlocksAhead` counts from a request's arrival, and the clients retry for 10 s. In an independent review, "next block
only" got a block three later after a disk stall of 6 s, and two later behind a silent gateway. So a client must send
absolute `blocks`, and has to know which block is open when it is called.

## The options

| option | verdict |
| --- | --- |
| Compute it from the client's clock and the genesis. | Clients may be 30 s wrong, which is 15 blocks. The cut-off also moves, from 0.5 to 4 s before the seal. |
| Take `openBlock` from `keelhaul_slots` at each call. | It costs a round trip each time. If the first gateway is silent for 2 s, the answer is a block late, which is the bug again. |
| **`keelhaul_slots` gives the leader's time and each chain's cut-off.** | Chosen, and the only one built. With its monotonic clock, a client extends one reading to any moment, also a past one. |

A reading is used for 2 s, and only by calls that set `maxBlocksAhead` or a relative expiry. It is taken to have arrived at
once, so it errs towards the earlier block. With the SDK's clock set 20 s ahead, 298 of 300 two-chain bundles for the next
block were promised, on a busy machine, and 2 got `expired`. The review's script now gets `expired`.

That was not enough, because the cut-off moves between a reading and a call (bug 633). One that recedes keeps a block open
beyond what an earlier reading predicts, and one that jumps makes a later reading place the closing too early.

| option | verdict |
| --- | --- |
| Always assume the least cut-off. | Safe, but every call would get `expired` while a follower catches up, and blocks close 3 s early. Not built. |
| The request names the time of its call, and the book remembers when blocks closed. | Exact, but a new rule and new state in the book. Not built. |
| **The leader says since when the block is open, and a client predicts no cut-off.** | Chosen. It costs one more reading a slot for each chain in use. 299 of 300 two-chain bundles were promised, and 1 got `expired`. |

A gateway still extends the leader's last heartbeat by its age, which is normally under 25 ms.

## When `expired` is final

It speaks only for the copies that had the same limits. So after `outcome_unknown` a client keeps the absolute limits, and
a later call with the same options sends those again. If the options differ, `expired` leaves the outcome unknown.

Requests without options get no expiry. A default would refuse honest requests whenever a reading is wrong, and would cost
every client the extra call.
