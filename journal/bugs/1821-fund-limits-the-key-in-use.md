# 1821. A successor limited the key that was in use, once a change of key had begun

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After `key signer` alone, and the loss of all disks, 69 of 268 claims got `claim_expired` beside an
  escrow of 500 ether. A refused `retire-signer` did the same.
- **Cause:** Only the keys in the present files counted as in use. The note of a retirement outlived its refusal.
- **Fix:** A key that `notes.json` has counts as in use until it is retired. A refusal takes its note back.
- **Cost:** A stolen key that was replaced, but not yet retired, needs `--stolen`. A key that release 4 replaced has no note,
  and still shares the fund, since a lost block may have retired it.
- **Test:** `TestAKeyHasNoLimitUntilItIsRetired`, `TestARefusedRetirementLeavesNoNote`
