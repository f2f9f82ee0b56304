# 296. A configuration directory from a backup gives a new gateway the name of a running one

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** `admin add-gateway`, in a copy from before gateway-3 was added, issued a second certificate for
  gateway-3.
- **Cause:** The name was chosen from the directory alone.
- **Fix:** Each sequencer's `/status` lists the gateways that are connected to it, or that it knows as listed or
  removed, and the command skips those names. If no sequencer answers, nothing knows more than the directory, and the
  command says so.
  Bug 309 showed that this was not enough, and changed it.
- **Cost:** The command waits up to 2 s for each silent sequencer. It still does not put the missing gateway back into
  `network.toml`.
- **Test:** `TestAGatewaysNameIsNeverUsedTwice` has a new case for the choice of the name. On real processes the command
  now issues gateway-4.
