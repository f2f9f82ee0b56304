# What a seed of whole nodes costs

The final check asks for 100,000 fresh seeds on one machine. The aim was 0.7 s of one core for a seed, with nothing played or judged
less. **We missed it by far.** On a machine whose 32 cores were all busy, fresh seeds took 9 to 10 s on average. The same seed took
3.7 s in one minute and about twice that in another, so the shares below come from profiles.

A seed of the cores' simulation took 0.2 s there. Its profile is flat too.

| part | share of 16 seeds | change | share afterwards, in 13 other seeds |
| --- | --- | --- | --- |
| Collecting garbage | 11% | Only once the heap has grown by 256 MiB. A stop of 55 minutes had collected 165 times. | 2%; none of these had a long stop |
| Growing stacks | 3.0% | Stacks start at 8 KiB. | 1.1% |
| Verifying Ed25519 | 4.6% | The simulation's build remembers valid signatures, and derived keys. | 2.4%, before it also noted those that it makes |

No single thing in the rest is large: allocation 9%, simulated system calls 7%, page faults 7%, timers 5%, X25519 4%, and parsing
the command line 3.5%. Most of it serves ticks of 5 ms and their heartbeats, through the real transport and TLS. Fewer of those
would no longer be the shipped nodes.

## What failed

Each pair ran side by side on one core, for seven seeds.

- **Huge pages** saved 1.2 s in the program, and cost 1.0 s in the kernel, and a third more memory.
- **Locks of the runtime without atomic instructions** gained 5% together with the larger stacks. We kept only the stacks.
- **The same traces as proof.** Some maps have addresses as keys, so a change of allocations moves most traces. We gave all
  pointers one hash, and kept `sync.Pool` from being emptied. Then 7 of 10 seeds told the same story, byte for byte, with and
  without the remembered signatures and the larger stacks. We did not find why three differed, and dropped those edits.
  So the proof is only that no script or judge changed, and that each seed still replays.
