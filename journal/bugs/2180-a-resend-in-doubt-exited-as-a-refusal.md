# 2180. A resend in doubt exited as a refusal

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** By reading, and then in a test. `send --tx` exited with 1 after `sender_recovering`, although the leg
  in doubt may be that very transaction.
- **Cause:** The command took the reason for a plain refusal.
- **Fix:** It exits with 3.
- **Test:** `TestAResendExitsWith3OnlyIfItMayHavePaid`
