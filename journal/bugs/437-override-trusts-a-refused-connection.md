# 437. An override takes any refused connection for a stopped sequencer, and gives up its disk

- **State:** partly fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** Two sequencers had empty disks. The third was down for 10 s, or ran at another address than the
  operator's `network.toml` gave. `admin override` went on without it, and receipts were `unknown` afterwards.
- **Cause:** The fix of bug 340 believed a single refused connection. A sequencer that is being restarted gives one too,
  as does a firewall, or a host that the sequencer has left.
- **Fix:** The command waits its 20 s for every sequencer that `--without` does not name. It then goes on only if the
  host refuses the connection, and no sequencer's `/status` says that it hears that one. What is left is a running
  sequencer whose host rejects the operator and all other sequencers. Nothing tells that from a stopped one. To demand
  `--without` for a stopped sequencer would close this case, but the plain command is promised to work with a bare
  majority.
- **Cost:** An override without a stopped sequencer takes 20 s longer, unless `--without` names it.
- **Test:** `TestAnOverrideDoesNotGiveUpASequencerThatAnotherHears` and
  `TestAnOverrideWaitsForASequencerThatRefusesTheConnection`, which fail without the fix.
  `TestAnOverrideDoesNotGiveUpARunningSequencerThatRejectsEveryone` is expected to fail.
- **Known issue:** If a firewall rejects the connections to a running sequencer, from the operator and from all other
  sequencers, an override takes it for stopped, and gives up its disk. Check on its host first.
