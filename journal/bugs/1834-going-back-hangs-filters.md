# 1834. After a chain went back to release 4, the polls of its filters hung

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The chain was healthy, and a poll got no answer in 30 s.
- **Cause:** The gateway waited for an upgraded node to read the filter, even if the chain had none.
- **Fix:** If all nodes are of release 4, the poll gets "filter not found", as after any restart in that release.
- **Cost:** The client must make a new filter, and read the blocks in between by number.
- **Test:** None any more. Release 6 deleted that code with the support for nodes and rules of release 4 and before.
