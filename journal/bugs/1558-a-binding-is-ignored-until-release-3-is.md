# 1558. A binding is ignored until release 3 is in force

- **State:** fixed
- **Found by:** a review of the documented limits
- **How it showed:** On a network that began on release 1 or 2, a leg that was signed as bound could land alone, unpaid,
  until `admin finish-upgrade`.
- **Cause:** Only the book checked bindings, and its old rules must replay as they were.
- **Fix:** Until then the gateways make the book's check, with the same code. To refuse every bound leg, as was
  proposed, would stop both clients, which bind by default.
- **Cost:** none. The record's old rules still pay for no split.
- **Test:** None any more. Release 6 deleted that code with the support for nodes and rules of release 4 and before.
