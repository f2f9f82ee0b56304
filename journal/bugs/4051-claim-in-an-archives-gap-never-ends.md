# 4051. The claim of a receipt from an archive's gap is told to repeat itself for ever

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Every node answered, and the claim got `unavailable` or `outcome_unknown`.
- **Cause:** The archive answers `lost` for its gap, and the member took all but `pruned` for silence.
- **Fix:** The member, and `ClaimWithArchive`, count `lost` as they count `pruned`. The claim gets `claim_expired`, and a late report
  `no_split`.
- **Cost:** None.
- **Test:** `TestTheClaimOfAReceiptWhoseBlockNoNodeHasEnds`.
