# 5030. An archive that began under release 6 lost its history with its engine's directory

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** An archive joined a pruned EVM chain under release 6, and was upgraded. After its engine was emptied, all receipts, logs and states up to the upgrade were `pruned`, and `status` was green.
- **Cause:** An archive kept a first state only from its node's present copy. Release 6 had long replaced the one with which it began. A node that becomes an archive lacked it too.
- **Fix:** After each start, an archive that could not execute its way to its engine's oldest state copies that state from the engine.
- **Cost:** One export and one more copy of the state, for such an archive. Its history depends on the engine's directory until that export has ended.
- **Test:** `TestAnArchiveWithoutItsFirstStateTakesThatFromItsEngine`, and the check's script with the real release 6.
