# 2320. A pause that was ordered while settlement was down had no note

- **State:** fixed
- **Found by:** reading, during the fix of bug 1968
- **How it showed:** `admin pause` said that the order was not confirmed, and the chain was paused. Neither settlement nor the
  notes had that pause, so a successor would have opened the chain.
- **Cause:** The command wrote its note only after the confirmation, which needs settlement.
- **Fix:** It writes the note before the order leaves.
- **Test:** `TestTheNotesHaveEveryPauseThatMayBeInForceAndNoOther`
- **Cost:** An order that fails after it has left stays noted until the next `backup` or `resume`.
