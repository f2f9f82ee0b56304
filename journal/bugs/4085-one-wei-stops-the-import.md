# 4085. One wei at the address of Keelhaul's fee vault keeps a chain from ever joining

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** No flag overruled the refusal. A chain that had left a network could join no other.
- **Cause:** Any account at a vault or at the filler was refused.
- **Fix:** Those three begin anew, and the command prints the ether that it drops.
- **Cost:** A test expected the refusal, and now expects the import.
- **Test:** `TestAStrangersWeiStopsNoImportAndRemovesNoContract`.
