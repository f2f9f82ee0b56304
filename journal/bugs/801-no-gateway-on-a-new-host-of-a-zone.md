# 801. A network with zones cannot get a gateway on a new host

- **State:** fixed
- **Found by:** an independent check of the runbook
- **How it showed:** A new host needs a zone, but `admin add-gateway --zone` failed with `unknown flag`.
- **Cause:** It alone lacked that flag, of the commands that place a node.
- **Fix:** It takes `--zone`.
- **Cost:** none
- **Test:** `TestAGatewayIsAddedOnANewHostOfAZone`.
