# 1811. The judge forgot the faults of a standby that was replaced later

- **State:** fixed
- **Found by:** the simulation of whole nodes
- **How it showed:** Both nodes of a chain were cut off during `finish-upgrade`, and the seed failed for that wait.
- **Cause:** The judge asked whether the chain's last standby had been hit, which had come only after the fault.
- **Fix:** A fault of any standby of the chain counts.
- **Test:** `TestSeeds`
