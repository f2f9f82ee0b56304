# 1850. Restarted members wait for an added chain that has never run

- **State:** open
- **Found by:** seeds 126 and 45294121840282 of the simulation of whole nodes
- **Kind:** slow or stopped
- **Known issue:** If most members restart, they wait for every sequencer, oracle and node of a chain, or for `admin
  waive`. That includes an added chain that has never run (G22).
- **Why it is no limit:** The proof holds only while no member can show that its disk has forgotten nothing.
- **How it showed:** In about one seed of 200, most members restarted between `add-chain` and the first start of its
  node, and settlement stayed down.
- **Cause:** Since the fix of 522, they wait for every node that could know of later blocks.
- **Fix:** None exists that keeps 522 fixed: members whose disks have gone back to that moment see just the same, though
  the node has run and may be the last that knows. The operator starts the node, or waives it, as the members say.
- **Cost:** Settlement is down until then.
- **Test:** `TestRestartedMembersDoWithoutAChainThatHasNeverRun` is expected to fail. Seeds waive the node only once a
  replica has asked for that, and count it.
- **Elsewhere:** Restarted sequencers wait for it too, if a gateway has restarted with them (seed 90772317342947).
- **Checked again:** "A chain that has never run knows nothing" cannot be used, since only the record could say that it
  has never run, and the record is what may have gone back. Since the fix of bug 1852, the wait begins when the record
  lists the chain.
