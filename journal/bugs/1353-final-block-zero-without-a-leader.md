# 1353. `keelhaul_slots` said `finalBlock: 0` while no leader was heard

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The field went from 2 to 0 and back.
- **Cause:** The gateway made a slot up, and had forgotten the last heartbeat.
- **Fix:** It remembers the highest final block, and asks an oracle if it has heard of none. After five minutes without
  finality, it no longer takes `openBlock` from the clock.
- **Cost:** A gateway that has reached neither a leader nor an oracle since its start knows only that block 0 is final.
- **Test:** `TestTheFinalBlockIsKnownWithoutALeader`
