# 497. One tab in network.toml ships another host's signing key

- **State:** fixed
- **Found by:** an independent review
- **How it showed:** `deploy/pack.sh` gave a host the keys of the node listed before an indented one, and exited with 0.
- **Cause:** The script read the file with awk.
- **Fix:** `keelhaul pack` uses the parser that the nodes use.
- **Cost:** Scripts must call the new command.
- **Test:** `TestAHostIsShippedNoKeyOfAnotherHost`
