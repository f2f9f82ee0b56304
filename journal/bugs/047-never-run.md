# 47. Some checks have never been run on this version

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** weak test
- **Known issue:** The systemd units, the Docker image and govulncheck have never been run, and the test of overload
  fails if nodes stall (G45).
- **No test:** It is a list of runs that were not made.
- **How it showed:** The fault schedules had not been played at full load, nor had the end-to-end tests finished on two
  cores, nor had the systemd units, the Docker image or govulncheck run. The simulated disk never failed an fsync,
  filled up or tore a page.
- **Cause:** They need an idle machine for a long time, or software that was not at hand.
- **Fix:** The simulated disk now has those three faults. The schedules were
  [played](../runs/schedules-after-the-fixes.md), and missed two limits. At commit 098f2fb, the stages of `make test`
  ran one by one on two cores, in 45 minutes. All passed but one unit test, which had found bug 247. At commit 3e31e04,
  `make demo` and `make test` passed on two cores from a clean clone, in 53 minutes. At commit c72d648,
  `TestInOverloadTheFloodIsRefusedAndOthersAreServed` failed there, because no request of its flood was shed in 90 s.
  All other tests passed. The race detector slows the flood's sender, so that half of the flood waits there, and
  shedding [comes by chance](../runs/changed-tests-check.md#the-test-of-overload).
  The other runs were not made: there was no running systemd and no Docker engine, and govulncheck could not reach
  its database.
  A change of that test's flood was [undone](../runs/changed-tests-check.md#the-test-of-overload).
  After the fixes of bug 671 the test still failed by chance, in two of six runs on two busy cores. In a trace, the sender managed about 25
  requests a second, and for much of the time at most two waited at the gateway, which is no overload. With the flood
  sent from a file, it was shed in eight of eight runs, and no light request was refused. One run of each kind failed its
  audit. In the one whose log we kept, nodes had stalled for over a second, and receipts for five.
  The flood is now sent from a file again. An independent review found the same bytes, connections, limits and checks. More
  of the flood waits at the gateway, which is harder on the light clients. A backlog that only swings is left to the
  load shedder's unit tests.
  The test's premise was wrong too: a fast machine served 185 of the flood's requests a second, and had none to refuse. Its
  network's log is now limited to 32 MiB/s, its flood is twice as heavy, and a late refusal does not count. It then passed 15 of
  16 runs on two cores that other work shared. In the other, nodes stalled, receipts paused for 3.2 s, and the audit failed.
  In [a like failure](../runs/check-of-sharing-and-crowds.md#the-tests-of-overload), that gap was the only violation.
- **Cost:** none
- **Test:** `TestDiskFaults`. No test can be expected to fail for a run that is missing.
- **What remains:** The systemd units, the Docker image and govulncheck have never been run. The test of overload fails
  if nodes stall.
