# 2762. Members that have lost all disks ask for a witness, and do not name the recovery

- **State:** fixed
- **Found by:** the simulation of whole nodes, in 1 of 400 seeds
- **How it showed:** All nodes lost their disks. The members asked for an added chain, or its waiver, and that chain waited for
  settlement to list it. No node named `keelhaul recover` (G35).
- **Cause:** With an empty log, silent witnesses were reported before all else, since the network might be new. That was so even if a
  member's own report showed that it was not.
- **Fix:** The witnesses come first only if every report is a new member's. Either error keeps the members from electing.
- **Test:** `TestSeeds`. Seed 87 at 2e608383 fails, and recovers with this change alone. No scripted test shows it yet.
