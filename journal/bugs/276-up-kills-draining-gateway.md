# 276. `keelhaul up` kills a gateway that is still answering its last calls

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** By reading: a gateway drains for up to 12 s, and was killed after 5.
- **Cause:** All roles had the same time to exit.
- **Fix:** A gateway gets 15 s.
- **Cost:** none
- **Test:** `TestAGatewayIsNotKilledWhileItDrains`, which fails with 5 s. There is no tester's script.
