# 4907. The audit passed gaps of over 3 s on separate machines

- **State:** open
- **Kind:** weak test
- **Known issue:** On separate machines, the audit passed four gaps of 3.8 to 10.4 s after the loss of one sequencer. So a clean audit there does not prove G17; read the report's longest gap too.
- **No test:** Its cause is not confirmed.
- **Found by:** [an independent check](../runs/a-slow-follower-on-machines.md)
- **Cause:** Probably one failed call of `/status` makes a node count as down until it is ready again. With the dead leader that is an outage, in which no service is owed.
- **Fix:** None was tried.
