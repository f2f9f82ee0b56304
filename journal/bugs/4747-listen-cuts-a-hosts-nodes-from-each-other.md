# 4747. `--listen` cuts a host's nodes from each other

- **State:** fixed
- **Found by:** an independent check, on real processes, before any release had the fault
- **How it showed:** With Debian's `127.0.1.1 HOSTNAME` and the advised `KEELHAUL_LISTEN`, the nodes of a host dialled each other where none listened.
- **Cause:** The fix of bug 4730 never bound the loopback address of a name, and `--listen` took the place of the name.
- **Fix:** A node binds every address of its name that the machine has, and `--listen` adds one.
- **Cost:** None.
- **Test:** That of bug 4746. Only the check's script was seen to fail before.
