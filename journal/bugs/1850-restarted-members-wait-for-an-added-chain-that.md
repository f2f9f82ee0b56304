# 1850. Restarted members wait for an added chain that has never run

- **State:** fixed
- **Found by:** seeds 126 and 45294121840282 of the simulation of whole nodes
- **How it showed:** In about one seed of 200, most members restarted between `add-chain` and the first start of its
  node, and settlement stayed down.
- **Cause:** Since the fix of 522, they wait for every node that could know of later blocks.
- **Fix:** An intact majority needs only most chains and oracles. See [intact-majority.md](../intact-majority.md).
- **Before that:** None exists that keeps 522 fixed: members whose disks have gone back to that moment see just the same, though
  the node has run and may be the last that knows. The operator starts the node, or waives it, as the members say.
- **Cost:** G35 narrows: a rollback of disks with their anchors goes unnoticed while all who know better are silent.
- **Test:** `TestRestartedMembersDoWithoutAChainThatHasNeverRun`, which was expected to fail.
- **Elsewhere:** Restarted sequencers wait for it too, if a gateway has restarted with them (seed 90772317342947).
- **Checked again:** "A chain that has never run knows nothing" cannot be used, since only the record could say that it
  has never run, and the record is what may have gone back. Since the fix of bug 1852, the wait begins when the record
  lists the chain.
