# 439. A restore makes a retired signing key active again, and `status` is green

- **State:** partly fixed
- **Found by:** two independent testers
- **How it showed:** Settlement went back to a backup from before a `retire-signer` and a deposit. Nothing had been
  promised since, so the network served again by itself. The key was active, the deposit was gone, and after the
  runbook's steps `status` found no problem. Before the fix of bug 434, such a network stayed closed.
- **Cause:** Only the record says that a key is retired. The sequencers notice a rollback by heights and counts, which
  the chains now restore. The runbook's chapter on two histories did not mention the lost commands.
- **Fix:** Both chapters of the runbook now say that the key is active again, and when to retire it. The programs are
  unchanged. `status` cannot fail for an active key that no sequencer uses, because that is also the state during every
  rotation. To let the sequencers compare the operator's nonce would change the wire format, and was not tried. The fix
  of bug 434 stays, since that bug paid for kept promises.
- **Cost:** none
- **Test:** `TestStatusReportsARetiredKeyThatIsActiveAgain` is expected to fail.
- **Known issue:** If settlement goes back to a backup, the `collateral` commands since then are lost, so a retired key
  is active again. If nothing was promised since, the network serves again by itself, and `status` may show no problem.
  Repeat those commands as the runbook says.
