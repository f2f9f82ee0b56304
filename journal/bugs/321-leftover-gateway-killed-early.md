# 321. `up` kills a gateway that an earlier run left behind while it drains

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** In a test, such a gateway was killed after 5 s, although it may need 12 s to answer its calls.
- **Cause:** Only the gateways that the running network knew of got the longer wait.
- **Fix:** Leftover gateways get it too, and are stopped before the other nodes.
- **Cost:** none
- **Test:** `TestALeftoverGatewayIsNotKilledWhileItDrains`, which fails without the fix.
