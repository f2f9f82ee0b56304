# 761. A client of release 1 stops when the list of chains changes

- **State:** open
- **Found by:** reading the clients while the registry was built
- **How it showed:** Both clients fetch the network every 10 s. Those of release 1 take any other list of chains for
  another network, and then fail every call. An independent check saw both do so. The old command connects each time, and
  works on.
- **Cause:** That check guards against a gateway which redefines a chain. It was written when chains never changed.
- **Fix:** None is possible in a program that is deployed. The present clients compare only what never changes of each
  chain. A gateway cannot give old clients the old list, because their calls look like anyone's. It could give it to every caller
  that names no parameter, but then no plain program would see an added chain. After a gap, an old `offsetMs` would also
  make them reject each receipt's deadline.
- **Cost:** none
- **Test:** none
- **Known issue:** A program that uses a Go or TypeScript client of release 1 must connect anew after a chain is added,
  removed or given another gas limit, and after a long stop has left a gap in a chain's slots.
