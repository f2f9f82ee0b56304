# 1723. A successor dropped an EVM chain's open legs, and so split bundles

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With all disks intact, one leg landed and the other never did.
- **Cause:** Only an engine can seal such legs, and `recover` runs none.
- **Fix:** The legs go into the chain's new directory, and its node seals them. The successor judges their promises by those
  blocks, which it keeps until `claimsUntil`. It awaits a deposit among them whose announcement is lost, and completes that by
  its data. Release 5 ended the legs before such a deposit.
- **Cost:** Those verdicts come a few blocks after block 1.
- **Test:** `TestLegsThatAnEVMChainHandsOnAreJudgedByTheSuccessorsBlock`,
  `TestAnEVMChainsOpenLegsComeFromTheDiskThatHasTheMost`,
  `TestAnEVMChainsOpenLegsBehindALostDepositAreCarriedIfTheyArePaidFor`
