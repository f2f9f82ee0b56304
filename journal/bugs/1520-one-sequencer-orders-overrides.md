# 1520. One hostile sequencer could order an override, and use up the eras

- **State:** partly fixed
- **Found by:** a review
- **Kind:** attack
- **In short:** One hostile sequencer can stop its log until an override.
- **Known issue:** One hostile sequencer can stop its log until an override, or keep restarted members down (G44).
- **How it showed:** Only by reading. An override closes all chains. After the last era, no restart of most sequencers
  and no override succeeded. This file also covers bug 1571.
- **Cause:** Settlement took both requests from any one sequencer.
- **Fix:** From release 5 on, settlement takes an override only with the operator's signature. It gives each log a
  million eras, and takes no request or statement beyond them, so an override always finds room. A request from most
  sequencers would not do, since Raft lets one raise the others' terms. What is left: a hostile sequencer can stop its
  own log until an override, as any replica of Raft can. A lying sequencer or oracle keeps restarted members down until
  it is stopped, and they are restarted and waive it.
- **Cost:** `admin override` needs the operator's signing key. After a million restarts of most sequencers, the log
  needs an override.
- **Test:** `TestOnlyTheOperatorOrdersAnOverride`, and `TestOneSequencerCannotUseUpTheEras`, which failed before.
  `TestAWaivedOracleNeedsAProofToKeepTheMembersDown` is expected to fail.
- **Checked again:** No proof makes the rest a limit. Silence needs only a waiver, while a lie outlasts one. A
  [trial](../waits-tried.md) without attestations disbelieved honest oracles too. A log that tolerates hostile replicas
  was not tried.
