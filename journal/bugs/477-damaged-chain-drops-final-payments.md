# 477. After a restore, a damaged chain gives up final payments that its backup has

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 450
- **How it showed:** A chain's log had a hole of 1 MiB. After the runbook's restore it dropped its checkpoint, and 185
  of 191 sampled final payments were gone. `status` was green, and the chain's intact backup was then refused.
- **Cause:** The fix of bug 450 took a log without blocks set aside for one that had merely been copied early. But the
  search beyond damage gives up after 1 MiB.
- **Fix:** That fix is undone. The chain stays closed until the operator decides.
- **Cost:** Bug 450 is back.
- **Test:** `TestAChainWithAnIncompleteDiskGivesUpNoFinalBlockByItself`, which fails with that fix. The tester's script
  passes.
