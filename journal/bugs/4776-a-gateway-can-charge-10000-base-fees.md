# 4776. A gateway that lies about prices can charge 10,000 base fees

- **State:** open
- **Kind:** attack
- **Known issue:** A gateway that lies about prices can charge a call without `maxGasPrice` up to 1,000 gwei, which is 0.021 ether for a transfer.
- **Found by:** an independent review
- **How it showed:** By reading. A call without `maxGasPrice` paid whatever was suggested or demanded, up to 1,000 gwei.
- **Cause:** The default was twenty times the most that an honest network suggests.
- **Tried, and undone:** A default of 100 gwei. It caused bug 4787. It also broke G15 on a chain with a base fee of 1 gwei, whose honest suggestion reaches 500: in
  `TestAStufferCannotShutOthersOut`, only 662 of the Go client's 722 transfers were promised. A client that is given the genesis could follow the true base fee, but none is.
- **Weighed:** A multiple of the base fee would bound nothing, since the gateway states that too. No default can be below the honest suggestion of 50 gwei.
- **Test:** `TestAGatewayThatLiesAboutPricesGetsAtMostAThousandBaseFees` is expected to fail.
