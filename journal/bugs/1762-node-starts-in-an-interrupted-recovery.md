# 1762. A node could start in the middle of an interrupted recovery

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** It could run on an old directory, and make blocks that the rest of the recovery would then move aside.
- **Cause:** Only `keelhaul up` looked for `recovery-pending`.
- **Fix:** Every node does.
- **Cost:** None.
- **Test:** `TestNoNodeStartsInTheMiddleOfARecovery`
