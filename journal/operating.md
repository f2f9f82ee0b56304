# Following the operator's guide

[The guide](../docs/operating.md) was followed on five small virtual machines: three hosts, a spare and the operator's.
A client asked for about 20 promises a second throughout. **They had no running systemd, and ssh was not used.** The
tars of `deploy/pack.sh` were copied over and unpacked with the guide's commands, and the nodes ran as in "Without systemd",
as the user `keelhaul`. The units have passed `systemd-analyze verify`, and have never been run.

| step | what happened |
| --- | --- |
| install, a first promise, hand-over, pause and resume | ready in 3 s; all as the guide says |
| upgrade, to the same binary | 16 restarts in 135 s; the only refusals were those of the paused chains |
| a host with five nodes destroyed, and replaced | hand-over to its sequencer was refused; ready 3 s after the spare started, and then it could lead |
| a new signing key; stop and start | as the guide says |
| all sequencers killed, and one kept away | no leader until the override, which took 6 s; the third joined later with its old disk |
| all three sequencers' disks emptied | no service until the override; every chain accepted 20 s after it |

Of 5,076 receipts, 5,074 were judged, all honored. The record lacks two. It has no gap but at the overrides, which give up
what settlement has not recorded; such receipts must be claimed, and this client had not kept them.

**Mended.** The guide had no first promise, did not say who must own the files without systemd, and left the old signing
key on the host. A paused chain's refusal said that it was behind. A retired key stayed listed with no word of why.

**The Dockerfile** has not been built, for want of a Docker engine. By hand on Debian 12, the build stage's commands made the
binary from only the files that it copies. 16 nodes then kept a promise as user 999, in a chroot with just that binary,
libc and a read-only configuration. The base images and the `docker` commands are untried.

**Prometheus 2.42** scraped a local network as the guide says. Under load, every query of the Grafana dashboard returned
series, with the labels that its legend names. Grafana itself has not loaded it. All 18 rules evaluate, and none fired on
a sound network. With nodes killed, NoLeader, SettlementStalled, ChainRefusing, NoSpareReplica, PromisesBroken, NodeDown and
FinalityBehind fired. NodeNotReady, ChainPaused and SlowReceipts were seen pending. The other eight were not provoked.
