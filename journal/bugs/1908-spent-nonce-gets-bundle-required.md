# 1908. While its chain is down, a bound leg whose nonce is spent gets `bundle_required`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The refusal advised sending a bundle that could never be admitted.
- **Cause:** `checkLeg` took a silent chain for the nonce 0.
- **Fix:** It then takes the book's word that the nonce is taken.
- **Cost:** none
- **Test:** A row of `TestEveryEntranceTellsTheFateOfAnOldRequest`, which fails without the fix.
