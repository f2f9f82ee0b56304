# 476. The runbook's move of a chain stops half way, with the chain paused and down

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `admin replace quay` was refused for every other host of the runbook's installation, after the
  chain had been paused and stopped. The example also took quay from the wrong host. And `replace` accepted one number
  for both ports.
- **Cause:** Every host numbers its ports from the same base, and a node that moves keeps its ports unless it is given
  others.
- **Fix:** The runbook names the right host, and gives the chain two free ports. `replace` refuses equal ports.
- **Cost:** none
- **Test:** `TestTheRunbooksMoveOfAChainFitsItsInstallation` and `TestANodeDoesNotMoveToOnePortForBothOfItsAddresses`,
  which fail without the fix.
