# 1357. The `latest` balance of an EVM chain could not be spent at once

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Right after a contract's payment, a send of that ether got `insufficient_funds`.
- **Cause:** The book learns of such a payment a second later, when the block is final, and waited only for plain ones.
- **Fix:** A request that lacks funds waits for each block with calls that was sealed when it arrived.
- **Cost:** On a busy EVM chain, a true `insufficient_funds` can take a second or two.
- **Test:** `TestARequestWaitsForWhatAContractMayHavePaidBeforeItsArrival`
