# The seeded simulation, and what it found

**Problem.** The failures that matter need several things to go wrong within milliseconds of each other. Real
processes reach a few such moments in a minute, and never the same one twice.

**Choice.** `internal/testing/sim` drives the real cores in one goroutine, a millisecond at a time. Its package comment gives the
three scripts and the bounds of each, and `judge.go` the rules. A seed takes about 0.11 s of one core, and 1 s under `-race`.

    go test ./internal/testing/sim -run Seeds -timeout 0 -v -first 0 -seeds 100000   # a range, on all cores
    go test ./internal/testing/sim -run Seeds -v -first 42 -seeds 1                  # one seed's story

- It has its own judge. `audit` sees only what clients see, and allows for strangers and for real clocks. The
  simulation sees every disk, and can be exact.
- Transactions are signed once and shared by all seeds, and a storm draws from a random part of the faults, so that
  rare combinations are common in some seeds.
- A seed replays exactly on the same code. Any change to what nodes send moves the small draws, so an old seed keeps
  much of its story, but may no longer hit its bug. `TestRegressions` is cheap insurance; the wide runs are the test.
- It does not run the I/O: the mesh, `disk`, each `run.go`, the chain's and the follower's stores, and settlement's
  keeper have stand-ins. Nor does it reach the sizes at which frames, entries or caches are full.

## Planted bugs

They are planted from the test's side, in the wiring between a replica and its simulated host. Each was caught within
the first hundred seeds.

| bug | caught by |
| --- | --- |
| signing before the fsync | an entry applied while on no majority of disks; later, sequencers that stay down for a lost promise |
| voting from a suspect disk | two different entries applied at one index |
| a successor that forgets the last batch | books that differ; one sequence number promised twice |

## Bugs found

1. **A chain missed every leg, for ever** (seed 1141). Its pulls had backed off to 800 ms during an outage, and then its
   source restarted without a hangup. Under light load each leg was sealed out before that wait ended, which reset the
   wait but not the backoff. *Fix:* the backoff ends when nothing is owed.
2. **An outage too short for an election cost a longer gap than one that caused it** (seeds 39 and 1340: 511 and
   674 ms). The gateway noticed a lost frame only after 500 ms. *Fix:* Standings are numbered, and a gap in them starts
   a session at once. The timer starts at 200 ms, or four round trips, and grows fourfold.
3. **A leader that came back just too late cost two timeouts** (seeds 3080 and 3221: 512 and 514 ms). A candidate's
   term deposed it just after the others had heard it again, and Raft tells nobody that a leader has stepped down.
   *Fix:* every envelope says whether its sender leads, and followers take a no as they take a hangup.
4. **After an override, an entry was committed on one disk of five, and the cluster never recovered** (seed 6577). A fetched
   checkpoint replaces the stored one before raft takes it. The override came in between, so the new leader handed out a
   checkpoint of the history that it had given up, and followers acknowledged it as the leader's log. *Fix:* a fetch
   answers only the invitation that began it, and a replica whose fetch raft did not take saves its own checkpoint
   before it campaigns.
5. **Settlement lost final blocks, and stopped for good** (seed 6505). A member that installed a peer's checkpoint
   fetched the blocks below it, but did not sync them. The other disks were then lost, and its power failed. *Fix:* the
   keeper syncs what it fetches. Unrelated changes moved this seed off the bug, so its story was played with 600 other
   streams of small draws: 2 failed before the fix, and none after.

## The wide runs

Seeds 0 to 99,999 took 80 s on eight 8-core virtual machines, and 15 failed. The few thousand before them had shown none of these.

6. **Wrong accounts after an override** (11 seeds, such as 12405). *Fix:* the book takes each chain's accounts whole; see
   [override.md](override.md).
7. **A refused request was admitted** (3 seeds, such as 5109). The leader kept one session for each gateway, and forgot it
   when its reign was interrupted, so a late or doubled copy of an old first frame could pass for a new session. We found
   that by reading, and did not trace the seeds; they pass with it mended. *Fix:* session numbers are kept for the epoch,
   and for each start of a gateway.
8. **Settlement lost final blocks** (seed 14340). A member took a peer's checkpoint, and the lead, before it had fetched the
   blocks behind it. Then the other two disks were lost. *Fix:* the checkpoint waits for the blocks.

After 6 and 7, only seed 14340 of the same 100,000 failed. After 8, at `d345f66`, **seeds 0 to 199,999 all passed.**
The next 100,000 found one more:

9. **One sequence number for two promises, after an override** (seed 247632). The survivor was a deposed leader. Its last
   statement, which nobody had been given, went to settlement, and then a lost receipt with that number was claimed.
   *Fix:* statements from before an override are no longer published. Seeds 200,000 to 299,999 then passed.

Each hundred thousand has found less, but the last still found one, so there are probably more. Since then, 124,000 seeds from
400,000 at `ca2fb22`, and 100,300 from 600,000 at `2e09dcf`, found none.

## Mistakes in the tests

- A slow disk counted as healed while a write that it had delayed was still under way, so the next "single" fault was a
  second one (seeds 3495, 4868, 5598). The fault now ends with that write.
- After an override, a deposed leader's entries may rightly take the place of lost ones (seed 3376). Logs are now
  compared by the era in which an entry is applied, not that in which it was written.
- A checkpoint installed in the same millisecond as an override was filed under the later era (seed 1220989, one of 180,000 at `0a3b4de`).
  The judge now looks at the moment of the install. A second person found that as strict, and the seed is a regression test.
- So was an entry that a replica was still replaying when an override raised its term (seed 1760673, one of 42,000 slow ones at `b18effb`). The era is now that of the last leader that the replica knew.
  A second person found the old judge wrong and the new as strict. They agreed on 1,922 seeds, 795 of them with planted bugs, though this rule fired in none.
- The forwarder's own test reached `unavailable` only by luck, 22 times in 300,000 requests, and not at all after fix 2.
  Each of its seeds now ends with an outage long enough for it.
