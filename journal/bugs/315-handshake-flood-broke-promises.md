# 315. A flood of handshakes on the peer ports broke two promises

- **State:** open
- **Found by:** `make test`
- **How it showed:** In one run of `TestNoFloodOnAnyPortBreaksAPromise`, under the race detector and on a busy host, 2
  of the last flood's 32 promises broke. The sequencers had reached term 11. The leader handed over because "a follower
  reaches more gateways", and another election followed 2 s later. The run before, of the same nodes, had passed.
- **Cause:** Not known. The rules by which a leader on slow links gives way (bugs 283, 285, 288 and 303 to 305) are new,
  and may take a flood for a slow link.
- **Fix:** Not attempted yet.
- **Cost:** none
- **Test:** That test shows it only now and then, and is unchanged. There is no test that is expected to fail.
- **Known issue:** A flood of TLS handshakes on the peer ports of busy hosts can break promises. They are paid. This
  was seen once, and can fail `make test`.
