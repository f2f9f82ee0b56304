# Following the operator's guide

We followed [the operator's guide](../docs/operating.md) on separate machines, and every step worked, apart from some
small mistakes in the guide and the messages. The systemd units, ssh, the Docker image and Grafana were not tried. This
file records that one trial, and decides nothing.

## The trial

We used five small virtual machines: three hosts, a replacement host and the operator's machine. A client asked for
about 20 promises a second throughout. **The machines had no running systemd, and we did not use ssh.** The tar files
from `deploy/pack.sh` were copied over and unpacked with the guide's commands. The nodes ran as the user `keelhaul`, as
the guide's section "Without systemd" describes. The systemd units have passed `systemd-analyze verify`, but have never
been run.

| step | what happened |
| --- | --- |
| install, a first promise, hand-over, pause and resume | ready in 3 s; all as the guide says |
| upgrade, to the same binary | 16 restarts in 135 s; the only refusals were those of the paused chains |
| a host with five nodes destroyed, and replaced | hand-over to its sequencer was refused; ready 3 s after the replacement host started, and then it could lead |
| a new signing key; stop and start | as the guide says |
| all sequencers killed, and one kept away | no leader until the override, which took 6 s; the third joined later with its old disk |
| all three sequencers' disks emptied | no service until the override; every chain accepted 20 s after it |

Of 5,076 receipts, 5,074 were judged, and all of those were honored. The record lacks the other two. The record has gaps
only at the overrides, because an override gives up the promises that settlement has not recorded. The holder of such a
receipt must claim it, and this client had not kept its receipts.

## What we fixed

The guide had no step for a first promise, did not say who must own the files without systemd, and left the old signing
key on the host. The refusal for a paused chain wrongly said that the chain was behind. A retired key stayed listed with
no explanation.

## The Dockerfile

The Dockerfile has not been built, because we had no Docker engine. We ran the commands of its build stage by hand on
Debian 12, and they made the binary from only the files that the stage copies. 16 nodes then kept a promise as user 999,
in a chroot with just that binary, libc and a read-only configuration. The base images and the `docker` commands are
untried.

## Prometheus and Grafana

Prometheus 2.42 scraped a local network as the guide describes. Under load, every query of the Grafana dashboard
returned series, with the labels that the query's legend names. Grafana itself has not loaded the dashboard. All 18
alerting rules evaluate, and none fired on a healthy network. When we killed nodes, NoLeader, SettlementStalled,
ChainRefusing, NoSpareReplica, PromisesBroken, NodeDown and FinalityBehind fired. NodeNotReady, ChainPaused and
SlowReceipts were seen pending. We did not provoke the other eight rules.
