# 1310. A moved member's old directory and anchor proved a false end

- **State:** limit
- **Found by:** an independent check
- **How it showed:** `recover` undid 16 final blocks under the same genesis, with no flag.
- **Cause:** Nothing tied an anchor to the member's present machine.
- **Fix:** A member stamps its anchor with its address and settlement group. `recover` and `replay` count only present
  stamps. An anchor of release 4 counts only in the first group, while no stamped one is at hand.
- **Cost:** An anchor has 8 more bytes, which release 4 ignores.
- **Test:** `TestAnchorsThatWereLeftBehindProveNoEnd`
- **Limit:** An old directory with its anchor, from the same address and group or from before any stamp, has the very bytes of a
  member which stopped then, and whose anchor must count. So no program can refuse the one and take the other. That is a rollback of
  disk and anchor together, as in bug 418.
