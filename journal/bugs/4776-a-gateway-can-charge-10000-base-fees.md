# 4776. A gateway that lies about prices can charge 10,000 base fees

- **State:** partly fixed
- **Kind:** loss
- **In short:** A gateway that lies about the base fee and prices can charge a call without `maxGasPrice` up to 1,000 gwei.
- **Known issue:** A gateway that lies about prices can charge a call without `maxGasPrice` up to 1,000 base fees, and at least 100 gwei. If it overstates the base fee when it is dialed, that is up to 1,000 gwei, or 0.021 ether for a transfer.
- **Found by:** an independent review
- **How it showed:** By reading. A call without `maxGasPrice` paid whatever was suggested or demanded, up to 1,000 gwei.
- **Cause:** The default was twenty times the most that an honest network suggests.
- **Tried, and undone:** A default of 100 gwei. It caused bug 4787. It also broke G15 on a chain with a base fee of 1 gwei, whose honest suggestion reaches 500: in
  `TestAStufferCannotShutOthersOut`, only 662 of the Go client's 722 transfers were promised.
- **Fix:** The default is 1,000 base fees, but from 100 to 1,000 gwei. Prices scale with the base fee, so that keeps G15. Both clients reject a later description that
  changes a base fee. So a gateway that was not the first to describe the chain, or turns hostile later, gets a tenth of what it got.
- **What no default ends:** The first gateway can give the very answers of an honest chain with a base fee of 1 gwei under attack, where G15 needs 501 gwei. Nothing that is signed
  states a base fee, so a client that keeps G15 there pays the liar as much.
- **Cost:** At the usual base fee, a call needs `maxGasPrice` beyond 100 gwei. A backlog reaches that at 2.75 blocks, and full tables of accounts once half of their first margin is sold.
- **Test:** `TestAGatewayThatLiesAboutPricesGetsAtMostAThousandBaseFees`, `TestTheDefaultLimitFollowsTheBaseFee`, and a case in `sdk/test/fees.test.ts`.
  `TestAGatewayThatAlsoOverstatesTheBaseFeeGetsNoMore` is expected to fail.
