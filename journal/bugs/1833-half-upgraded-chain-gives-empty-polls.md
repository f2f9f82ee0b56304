# 1833. While a standby still ran release 4, a filter gave nothing at another gateway

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** In a rolling upgrade, each poll at a second gateway took over 8 s and gave `[]`.
- **Cause:** A filter whose gateway changes must reach all nodes, and the old node's "no such method" counted as a failure.
- **Fix:** An old node does not count, since it keeps no copy that could fall behind.
- **Cost:** None.
- **Test:** None any more. Release 6 deleted that code with the support for nodes and rules of release 4 and before.
