# 439. A restore makes a retired signing key active again, and `status` is green

- **State:** partly fixed
- **Found by:** two independent testers
- **How it showed:** Settlement went back to a backup from before a `retire-signer` and a deposit. Nothing had been
  promised since, so the network served again by itself. The key was active, the deposit was gone, and after the
  runbook's steps `status` found no problem. Before the fix of bug 434, such a network stayed closed.
- **Cause:** Only the record says that a key is retired. The sequencers notice a rollback by heights and counts, which
  the chains now restore. The runbook's chapter on two histories did not mention the lost commands.
- **Fix:** A sequencer remembers the keys whose retirement it has seen (see bug 474). While one of them is active, it
  promises nothing, and `keelhaul status` names the key. To compare the operator's nonce would need a field that the
  last release cannot decode. A lost deposit or withdrawal needs no stop, since the sequencers follow the escrow that is
  there. What is left is that a sequencer knows this only until it restarts, and the runbook's restore gives the
  sequencers empty disks. No running node then knows of the retirement. `status` cannot fail for an active key that no
  sequencer uses, because that is also the state during every rotation. So both chapters of the runbook say that the key
  is active again, and when to retire it. The fix of bug 434 stays, since that bug paid for kept promises.
- **Cost:** No promises until the key is retired again. A sequencer's `/status` has the new field `revivedSigners`.
- **Test:** `TestNothingIsPromisedWhileARetiredKeyIsActiveAgain`, which fails without the fix.
  `TestStatusReportsARetiredKeyThatIsActiveAgain`, in which no sequencer remembers the key, is expected to fail. On real
  processes the network stayed closed, and served once the key had been retired again.
- **Known issue:** If settlement goes back to a backup, the `collateral` commands since then are lost, so a retired key
  is active again. Only sequencers that saw the retirement notice that. Otherwise the network can serve, and
  `status` shows no problem. Repeat those commands as the runbook says.
