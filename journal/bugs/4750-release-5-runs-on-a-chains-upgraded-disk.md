# 4750. Release 5's program runs on a chain's disk after `finish-upgrade`

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it showed:** Nothing on the disk stopped that program, which keeps no pages of the cashbook. Only the members held payouts back from it.
- **Cause:** Release 6 still talked to release 5.
- **Fix:** Release 7 does not. On real processes, release 5 opened such a disk, got no link, stayed suspect and sealed nothing, and release 7 then went on from that disk. So no mark was added.
  Release 6's program still serves there after release 7's `finish-upgrade`. It keeps pages, and `status` fails and names it.
- **Cost:** None.
- **Test:** The tests of the handshake in `internal/platform/transport` refuse a peer that is too old. No test runs release 5 on such a disk.
