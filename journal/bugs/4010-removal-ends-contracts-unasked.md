# 4010. `remove-chain` ends an EVM chain's contracts without `--abandon-contracts`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Contracts that Safe's factory or Multicall3 had created ended unnamed.
- **Cause:** Only a creation, or a call of one factory, counted.
- **Fix:** A call of any usual contract counts. The check is repeated once the order is signed. After `finish-upgrade`, members refuse release 6's
  order to close an EVM chain.
- **Cost:** A chain on which only Multicall3 was called needs the flag too.
- **Test:** `TestACallOfAnyUsualContractMayCreateOthers`, `TestAnOrderIsCheckedAgainOnceItIsSigned`.
