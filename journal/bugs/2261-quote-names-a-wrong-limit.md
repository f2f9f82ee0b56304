# 2261. A quote for a penalty above the cap names a wrong limit

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Asked for 10 ether of cover, the SDK said that the fees buy only 0.000046. The cap is 1 ether.
- **Cause:** Both clients raise no price for such a penalty, and then reported what the base fee buys.
- **Fix:** They name the cap.
- **Test:** `TestAQuoteDescribesTheRequestThatWouldBeSent`, and the same cases in the SDK.
