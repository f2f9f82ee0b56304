# 4746. A host name with a link-local address keeps its nodes down

- **State:** fixed
- **Found by:** an independent check, on real processes, before any release had the fault
- **How it showed:** Where a host resolved its own name to an IPv6 address on a link too, every node ended with "bind: invalid argument".
- **Cause:** The fix of bug 4730 dropped the address's zone, and took that error for fatal.
- **Fix:** The zone is kept, and an address that cannot be bound for such a reason counts as one that the machine lacks.
- **Cost:** None.
- **Test:** `TestOfANamesAddressesANodeBindsAllThatItCanAndNeedsOneBeyondLoopback`. It needs the new code, so only the check's script was seen to fail before.
