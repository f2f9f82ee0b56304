# 2201. A second successor left an undone promise of the first network unpaid

- **State:** fixed
- **Found by:** a randomized test
- **How it showed:** A chain went back to before the block that its network had inherited. The claim of a promise in such a
  block got `claim_expired`.
- **Cause:** Only the last network's windows opened again, since nothing said which older promises had been paid.
- **Fix:** The window opens for the undone blocks of every predecessor whose receipts the network still took. The paid list
  keeps each from being paid twice.
- **Cost:** The operator pays again for such a promise that was paid before release 6.
- **Test:** `TestEveryWeiKeepsItsOwnerThroughRandomRecoveries` failed in 5 of 30 histories before the fix.
