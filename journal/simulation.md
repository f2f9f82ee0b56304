# The seeded simulation, and what it found

A deterministic simulation runs the nodes' real logic against simulated disks, links and clocks, with faults drawn from
a seed. It found nine bugs that are listed here, and it is still in use. [late-entries.md](late-entries.md) and
[state-by-lifetime.md](state-by-lifetime.md) list bugs that it found later. It runs none of the I/O, so a second
simulation now runs whole nodes: see [whole-nodes.md](whole-nodes.md).

## The problem

The failures that matter need several things to go wrong within milliseconds of each other. Real processes reach only a
few such moments in a minute, and never the same moment twice.

## The choice

`internal/testing/sim` drives the real cores, which are the nodes' logic without their I/O, in one goroutine and one
millisecond at a time. The package comment describes the three scripts and the bounds of each, and the simulation's
judge holds the rules that must never be broken. A seed takes about 0.11 s of one core, and 1 s under `-race`.

    go test ./internal/testing/sim -run Seeds -timeout 0 -v -first 0 -seeds 100000   # a range, on all cores
    go test ./internal/testing/sim -run Seeds -v -first 42 -seeds 1                  # one seed's story

- The simulation has its own judge. `audit` sees only what clients see, and must allow for unknown clients and for real
  clocks. The simulation sees every disk, and so can be exact.
- Transactions are signed once and shared by all seeds. A *storm*, the script with overlapping faults, draws from a
  random subset of the faults, so that rare combinations are common in some seeds.
- A seed replays exactly on the same code. Any change to what nodes send shifts the small random draws, so an old seed
  keeps much of its sequence of events, but may no longer hit its bug. `TestRegressions` is therefore only cheap
  insurance, and the runs over many seeds are the real test.
- The simulation does not run the I/O. The transport, `disk`, each role's `run.go`, the stores of the chain and the
  oracle, and settlement's block writer all have stand-ins. The simulation also does not reach the sizes at which
  frames, entries or caches are full.

## Planted bugs

The test plants these bugs from the outside, in the wiring between a replica and its simulated host. Each bug was caught
within the first hundred seeds.

| bug | caught by |
| --- | --- |
| signing before the fsync | an entry applied while on no majority of disks; later, sequencers that stay down for a lost promise |
| voting from a suspect disk | two different entries applied at one index |
| a successor that forgets the last batch | books that differ; one sequence number promised twice |

## Bugs found

1. **A chain missed every leg, for ever** (seed 1141). During an outage, the chain's requests for legs had backed off to
   800 ms, and then its leg source restarted without closing the connection. Under light load, each leg's block was
   sealed before that wait ended, which reset the wait but not the backoff. *Fix:* the backoff ends when the chain is
   owed no legs.
2. **An outage that was too short for an election caused a longer gap than an outage that led to an election** (seeds 39
   and 1340, with gaps of 511 and 674 ms). The gateway noticed a lost frame only after 500 ms. *Fix:* the leader's
   heartbeats are numbered, and a gap in the numbers makes the gateway start a new session at once. The resend timer
   starts at 200 ms, or four round trips, and grows fourfold each time.
3. **A leader that came back just too late cost two election timeouts** (seeds 3080 and 3221, with gaps of 512 and
   514 ms). A candidate's higher term deposed the leader just after the other replicas had received messages from the
   leader again, and Raft does not announce that a leader has stepped down. *Fix:* every message envelope says whether
   its sender leads, and followers treat a "no" from their leader like a closed connection.
4. **After an override, an entry was committed on one disk out of five, and the cluster never recovered** (seed 6577). A
   fetched checkpoint replaces the stored checkpoint before raft accepts it. The override came between those two steps.
   So the new leader handed out a checkpoint of the history that it had abandoned, and followers acknowledged that
   checkpoint as the leader's log. *Fix:* a fetch answers only the invitation that began it, and a replica whose fetched
   checkpoint raft did not accept saves its own checkpoint before it campaigns.
5. **Settlement lost final blocks, and stopped for good** (seed 6505). A member that installed a peer's checkpoint
   fetched the blocks below that checkpoint, but did not sync them. The other members' disks were then lost, and this
   member's power failed. *Fix:* the block writer syncs what it fetches. Unrelated changes had moved this seed off the
   bug, so we ran the seed's sequence of faults with 600 other streams of small random draws. 2 of them failed before
   the fix, and none after.

## The runs over many seeds

Seeds 0 to 99,999 took 80 s on eight 8-core virtual machines, and 15 of them failed. The few thousand seeds that we had
run before had shown none of these bugs.

6. **Accounts were wrong after an override** (11 seeds, such as 12405). *Fix:* the book imports each chain's accounts
   whole; see [override.md](override.md).
7. **A refused request was admitted** (3 seeds, such as 5109). The leader kept one session for each gateway, and forgot
   that session when its service as leader was interrupted. A late or duplicated copy of an old first frame could then
   pass for a new session. We found that by reading the code and did not trace the seeds, but they pass with the fix.
   *Fix:* session numbers are kept for the whole epoch, and for each incarnation of a gateway.
8. **Settlement lost final blocks** (seed 14340). A member installed a peer's checkpoint and became the leader before it
   had fetched the blocks below that checkpoint. Then the other two disks were lost. *Fix:* a checkpoint is installed
   only once its blocks are there.

After fixes 6 and 7, only seed 14340 of the same 100,000 seeds failed. After fix 8, at `d345f66`, **seeds 0 to 199,999
all passed.** The next 100,000 seeds found one more bug:

9. **One sequence number was used for two promises, after an override** (seed 247632). The surviving replica was a
   deposed leader. Its last statement, which no client had been given, went to settlement, and then a lost receipt with
   the same sequence number was claimed. *Fix:* statements from before an override are no longer published. Seeds
   200,000 to 299,999 then passed.

Each hundred thousand seeds has found fewer bugs, but the last still found one, so there are probably more. Since then,
124,000 seeds from 400,000 at `ca2fb22`, and 100,300 seeds from 600,000 at `2e09dcf`, have found none.

## Mistakes in the tests

An *era* is the time between two overrides.

- A slow disk counted as healed while a write that it had delayed was still under way. So the next "single" fault was in
  fact a second fault (seeds 3495, 4868, 5598). The fault now ends only with that write.
- After an override, a deposed leader's entries may rightly take the place of lost entries (seed 3376). Logs are now
  compared by the era in which an entry is applied, and not by the era in which the entry was written.
- A checkpoint that was installed in the same millisecond as an override was assigned to the later era (seed 1220989,
  one of 180,000 seeds at `0a3b4de`). The judge now looks at the exact moment of the installation. A second person found
  the new judge as strict, and the seed is a regression test.
- The same happened to an entry that a replica was still replaying when an override raised the replica's term (seed
  1760673, one of 42,000 seeds with slow replays at `b18effb`). The era is now that of the last leader that the replica
  knew. A second person found the old judge wrong and the new judge as strict. The two judges agreed on 1,922 seeds, 795
  of them with planted bugs, though this rule fired in none of those seeds.
- The forwarder's own test reached `unavailable` only by luck, 22 times in 300,000 requests, and not at all after fix 2.
  Each seed of that test now ends with an outage that is long enough to cause `unavailable`.
- Two of three disks were rolled back, and the third lacked the last three entries, none with a signed promise. No witness
  could show that, so the sequencers went on, and used those indexes again (seed 3625589454992 at `23e24771`). The judge now
  forgets the entries after the last signed promise, unless a survivor has them. Its first version overlooked that a damaged
  disk may keep more than any survivor (seed 16877278781343).
