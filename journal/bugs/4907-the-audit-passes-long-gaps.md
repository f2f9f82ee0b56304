# 4907. The audit passed gaps of over 3 s on separate machines

- **State:** fixed
- **Found by:** [an independent check](../runs/a-slow-follower-on-machines.md)
- **How it showed:** The audit passed four gaps of 3.8 to 10.4 s after the loss of one sequencer.
- **Cause:** After one failed call of `/status`, or a restart, the bench counted a sequencer as down until it was ready again. One that is behind is not ready. With the dead leader that made an outage, in which
  no service is owed. The histories of those runs are gone, so this cause comes from reading the code.
- **Fix:** The calls overlap, and an answer counts however late it is, up to 10 s. A node is down once nothing listens, or no answer has come for 2 s. A sequencer is up again as soon as the same process answers.
  A restarted one is up once it says that it is intact, if the others are a majority then. After a restart without such a majority it must still be ready, since it may wait for witnesses.
- **Cost:** A sequencer's `/status` has the new field `intact`.
- **Test:** `TestASequencerIsDownOnlyWhileItIsSilentOrGone` and `TestARestartedSequencerIsUpWhileItCatchesUpBesideAMajority`, which fail under the old rules.
  On separate machines the audit then failed [all five gaps of over 3 s](../runs/a-slow-follower-on-machines.md#after-the-second-fix), one of them after a restart.
- **By reading:** The audit knows a process by its id. Where each restart has the same id, as in a container, it counts a restarted sequencer as up at once, and may then fail a correct network.
