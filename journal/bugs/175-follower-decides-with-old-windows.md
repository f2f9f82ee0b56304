# 175. A follower decides a late entry with its old block windows, and stops

- **State:** fixed
- **Found by:** a run of the end-to-end tests on three busy cores
- **How it showed:** Two followers of a new network became unreachable during a test. The log that was read ended with
  "two different histories".
- **Cause:** Since a leader decides only 256 KiB of requests at once, a heartbeat can fall between entries that were
  placed anew together. It announced the last decided one. A follower that held that entry, but not yet the entry that
  placed it anew, decided it with the old block windows, so its book differed from the leader's.
- **Fix:** The leader announces nothing until it has decided the whole group.
- **Cost:** none
- **Test:** `TestAFollowerThatLacksTheNewBlockWindowsDecidesNoLateEntry`, which fails without the fix, with that error.
