# 5206. Lists of open promises fail on a host whose cores are saturated

- **State:** open
- **Kind:** missed answer
- **Known issue:** On a host without idle cores, an address that makes many other calls can get `unavailable` from `keelhaul_getOpenPromises` for many seconds, with no fault (G54).
- **Found by:** the check's script for [bug 5205](5205-look-ups-fail-at-a-light-load.md), after that fix
- **How it showed:** A whole network and its load shared three cores. 41 and 192 lists failed in two runs of 48 s, against 238 and 345 before that fix. Some sends failed too. It was not rerun with idle cores.
- **Cause:** Not found. It is not the sequencers' share for searches: with a whole core for those, 205 failed. A failing call takes about 2.4 s, which is beyond its time limit, so it may wait for its turns at the gateway.
- **No test:** It showed only on real processes with saturated cores, and its cause is not known.
