# 633. "Next block only" gets a later block when the cut-off moves

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Once, under faults, when the cut-off jumped just after the call. No script reproduces it on real
  processes; one that seemed to had compared with a block that was already closed.
- **Cause:** The clients extended one reading of the cut-off to the moment of the call.
- **Fix:** `keelhaul_slots` has `openSinceMs`. For an earlier call, only sealed blocks count as closed. A cut-off that
  is due takes a new reading.
- **Cost:** A call whose reading comes after a later cut-off may accept one block too few.
- **Test:** `TestACutOffThatMovesNeverGivesALaterBlock`, and its twin in the SDK.
