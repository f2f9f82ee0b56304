# 761. A client of release 1 stops when the list of chains changes

- **State:** limit
- **Found by:** reading the clients while the registry was built
- **How it showed:** Both clients fetch the network every 10 s. Those of release 1 take any other list of chains for
  another network, and then fail every call. An independent check saw both do so. The old command connects each time, and
  works on.
- **Cause:** That check guards against a gateway which redefines a chain. It was written when chains never changed.
- **Fix:** The present clients compare only what never changes of each chain. No gateway can mend the old ones. Take two
  clients after a change, one of release 1 and one of release 2 or 3. Both send `keelhaul_network` with no parameter, cookie or
  header of their own, perhaps on a new connection and to another gateway. The first works on only if `chains` is the list that
  it first saw. The second can use an added chain, or check a deadline after a gap, only if `chains` is the present list. The
  calls are the same bytes, so they get the same answer, and one client fails. Freezing the list would move the bug to the
  later releases and to every plain program. It would not even cure a gap, after which the old `offsetMs` makes an old
  client reject each receipt's deadline.
- **Cost:** none
- **Checked:** At 333cd4d and at 16cebb7f, both clients call `keelhaul_network`, and neither sets a user agent. So
  release 4's clients, which must keep working, cannot be told from those of release 1 either. The argument rests on no
  cost.
- **Test:** None. The fault is in released programs, and the project keeps no code for those of release 1. The changelog has the
  upgrade step.
- **Ended:** Release 6 no longer supports the clients of release 1, and its changelog says so.
