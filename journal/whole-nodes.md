# Simulating whole nodes

## The problem

The [first simulation](simulation.md) steps the roles' cores, with stand-ins for the stores and the transport. An
independent review found that it ran 0 to 3% of the stores and none of the gateway's intake or the commands, and that it
had found 2 of 495 bugs. A receipt's wait for its chains could be removed, and 500 of 500 seeds still passed.

## The options

Only the last was built. The second and third were ruled out by reading the code.

| option | for | against |
| --- | --- | --- |
| Step each role, with adapters | 0.11 s a seed | Every goroutine of the stores, the transport and the gateway needs a stand-in, and the bugs were there. |
| `testing/synctest`, with interfaces for the devices | Plain Go | Its clock stops while a goroutine waits for a mutex, so a slow disk under a lock hangs it. Maps, `select` and preemption ignore the seed. It cannot kill or pause a group of goroutines, or give it a clock. The sockets' raw system calls would need a second implementation. |
| Go's `faketime` build | Locks do not stop its clock | The other objections remain. |
| **`synctest`'s clock on an edited runtime, with a simulated kernel** | Nodes and commands run unchanged | About 30 edits of Go's sources, applied by `go build -overlay`. A seed takes 20 times as long. |

With the system call as the seam, no constructor takes a device. The product changed in three small ways: state of a
whole process goes through `process.Local`, a simulated node does not tune the runtime, and one header has a fixed
length. The stores, the override and the chain's rebuild were replaced meanwhile, and needed no adapter.

A seed simulates about 21 s, and takes 2.2 s of one core on a busy machine. **That misses the aim of 100,000 seeds in an
hour on 32 cores:** they would take about two. In a profile, TLS handshakes took 19%, the event loops 17%, page faults 8%
and the simulated system calls 7%.

## What it took to replay a seed

A seed has a program of its own, without preemption, finalizers or a background collector. The first version seemed to
replay, and then 13 of 24 seeds did not, although most told the same story.

1. A status holds the process ID, and a header held the hash of a pointer. Their lengths varied, and with them the times
   of packets. With both fixed, 2 of 40 seeds still differed.
2. Go locks the first goroutine to its thread, so threads raced at the start, and addresses differed between runs. With
   one thread, even the last addresses of a run were equal, in six runs each of four seeds.

Computing takes no time, so a loop that retries until a timer fires never ended. Now the clock moves by 1 µs after 20,000
readings in one instant.

## Its strength

These shares of the statements ran in 200 seeds. The aim was 80%.

| sequencer, with its book | `raftlog` | settlement | chain, without its Ethereum RPC | stores |
| --- | --- | --- | --- | --- |
| 88% | 90% | 87% | 87% | 77% |

The stores' largest gaps are the migration of old disks and the streaming of a pruned record.

The 419 fixed bugs of `818bb0a`, in the order of their numbers, were shuffled with Python's `random.Random(20270108)`. The
first 20 that are a loss or a wrong answer of a node, by a model's reading, and that still apply, are these. Each was
put back by removing today's guard against it. **The seeds find 9. The aim was 15.**

| result | bugs |
| --- | --- |
| Found, with the first seed that fails | 53 (218), 71 (3), 95 (3), 102 (0), 145 (35), 177 (0), 266 (46, as a hang), 375 (6), 446 (46) |
| Not found by 160 seeds | 85, 203 |
| Not found by 240 seeds | 1, 100, 136 |
| Not run, because no seed has the trigger | 68 and 164 (full blocks), 141 (a file that cannot be opened), 198 (a long backlog), 220 (an error's text), 377 (`eth_call`) |

The draw passed over 298, 331, 460, 461, 462, 487, 491 and 492, whose mechanisms are gone, and over the bugs of the clients
and the other commands, which no seed could find.

**Even 9 flatters the simulation.** It was widened after the draw had been read, with resends, streams, resets, slips of
the operator and rollbacks of the last moment. By reading, it would have found none of the nine before. Most recorded bugs
need an unusual call or setting, and not an unusual interleaving. A fair figure needs a new draw.

The seeds also find four bugs that were chosen and not drawn: a receipt that does not wait for its chains, which is now a
test; a Raft log without fsync; members that ignore their anchors; and bug 78.

## Bugs that it found in new code

- Every override crashed the sequencers, which registered a metric twice.
- After a recovery, one flipped bit kept a member from starting (bug 540).
- A chain that could not rebuild never named the command to run.
- A member whose record was cut short called a verdict `pruned` (bug 600).

## Wrong guesses

- The judge was taught to accept an honored verdict whose block a successor had undone. That could hide bug 700,
  which an independent review found. The excuse is gone.
- The judge's first limits on waits ignored that a wallet's transaction waits for a missing nonce, and that a user cannot
  tell a vanished gateway from a slow one. A refusal for a nonce now counts as service.

## What is missing

- No seed has processor time, overload, full blocks, a pruned record, mixed versions, a withdrawal or a lying operator.
  Chains prune only in seeds without disasters.
- While faults hit most sequencers, most members or a user's own chain, the judge asks little but that service returns.
- The first simulation stays, with its stand-ins and `memlog`. Most of its scripts time elections over slow links, and no
  seed has been shown to cover those.
