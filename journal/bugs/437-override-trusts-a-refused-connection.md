# 437. An override takes any refused connection for a stopped sequencer, and gives up its disk

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** Two sequencers had empty disks. The third was down for 10 s, or ran at another address than the
  operator's `network.toml` gave. `admin override` went on without it, and receipts were `unknown` afterwards.
- **Cause:** The fix of bug 340 believed a single refused connection. A sequencer that is being restarted gives one too,
  as does a firewall, or a host that the sequencer has left.
- **Fix:** An [override](../eras.md) chooses no disk, and need not know which sequencers are stopped. One that runs
  unseen cannot conflict with the new log. When it hears of the override, it keeps its files, hands over its statements
  if no chain has reopened yet, and joins. The command still waits 20 s for a silent sequencer, whose return may make
  the override needless. An earlier fix also probed the sequencer's port and asked the others whether they heard it,
  which could not tell a firewall from a stopped process.
- **Cost:** Receipts that only a sequencer holds which stays away until the chains reopen need a claim.
- **Test:** `TestASequencerThatMissedAnOverrideHandsOverItsPromisesAndJoins` and
  `TestAnOverrideIsOrderedOnlyIfNoSequencerMayBeServing`.
