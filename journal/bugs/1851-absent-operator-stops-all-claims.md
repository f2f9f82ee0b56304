# 1851. With the operator gone, restarted members judged nothing and took no claim

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The sequencers, gateways and oracles stopped, and the members restarted on intact disks. They elected no
  leader, against G37.
- **Cause:** The fix of bug 522 (29aad4cf) caused it. Members await every witness, and only the operator's key could waive one.
- **Fix:** Whoever runs a member restarts it with `keelhaul settlement --waive NODE,...`. The members' error names the flag.
- **Cost:** Release 4 needed no such step. One member's wrong waiver can fork a record that was rolled back.
- **Test:** `TestAMembersOwnWaiverHoldsForItsFirstElection`
