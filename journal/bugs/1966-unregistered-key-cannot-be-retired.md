# 1966. A key that was drawn and never registered could not be retired

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A successor paid its receipts without limit.
- **Cause:** A drawn key is noted, since a lost block may have registered it. The record refuses to retire it, and a
  refusal leaves no note.
- **Fix:** `retire-signer` notes such a key as given up, if no sequencer's file has it. `remove-sequencer` does so for
  its keys. A successor treats it as retired, unless `add-signer` has named it since.
- **Test:** `TestAKeyThatWasGivenUpHasALimitUntilItIsRegistered`, `TestTheNotesLearnOfAnOldPauseAndOfAKeyThatIsGivenUp`.
  Both were written after the fix.
