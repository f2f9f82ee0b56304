# 1611. The judge took two of five replicas for a majority

- **State:** fixed
- **Found by:** an independent review of the tests
- **How it showed:** It did so if the story ended with three.
- **Cause:** As in [bug 1596](1596-changes-of-replicas-excused-everything.md).
- **Fix:** It counts the replicas of the fault's time. Three smaller rules stay, since they describe the fault and not
  the nodes: the reset of a connection that was idle in a power cut, a narrow link's backlog, and the exit of a removed
  chain's node.
- **Test:** `TestSeeds`
