# 1880. A vault was accepted in `alloc`, and as a fee recipient

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** Ether in `alloc` was lost from the start. Such a recipient got no fees, yet its chain needed a surety.
- **Cause:** Only the zero address was checked.
- **Fix:** A new genesis, `add-chain` and `set-chain` refuse both vaults and the filler.
- **Cost:** None.
- **Test:** `TestAbsurdCollateralIsAMistakeOnlyInANewGenesis` and `TestAFeeRecipientWithoutAKeyIsRefused` failed before the
  fix.
