# 990. A successor refuses the receipts of an added sequencer

- **State:** fixed
- **Found by:** the simulation of whole nodes
- **How it showed:** After `admin add-sequencer`, the whole record was lost. The successor answered the claims of that
  sequencer's receipts with `invalid_receipt`, so their holders were not paid.
- **Cause:** Beside the surviving record's signers, a successor knew only the keys that `keelhaul key` had drawn, which
  have a copy that is named after their address.
- **Fix:** It takes every sequencer's key in the operator's directory, replaced and removed ones included. So it also
  knows a sequencer that release 2 has added.
- **Cost:** As for any key, a retirement that only the lost blocks held is forgotten.
- **Test:** `TestASuccessorKnowsTheKeysOfAddedSequencers`.
