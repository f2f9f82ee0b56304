# 47. Some checks have never been run on this version

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The fault schedules had not been played at full load, nor had the end-to-end tests finished on two
  cores, nor had the systemd units, the Docker image or govulncheck run. The simulated disk never failed an fsync,
  filled up or tore a page.
- **Cause:** They need an idle machine for a long time, or software that was not at hand.
- **Fix:** The simulated disk now has those three faults. The other runs were not made.
- **Cost:** none
- **Test:** `TestDiskFaults`. No test can be expected to fail for a run that is missing.
- **Known issue:** The fault schedules have not been played at full load on this version, and `make test` has not been
  seen to finish on two cores. The systemd units, the Docker image and govulncheck have never been run.
