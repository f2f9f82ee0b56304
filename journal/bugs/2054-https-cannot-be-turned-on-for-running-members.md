# 2054. Turning HTTPS on for running members broke commands and the loop of restarts

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `key certificate` made no certificates for them. `backup` and `collateral show` failed with "no IP
  SANs", and `status` exited with 1, until they restarted. For an untrusted certificate, `status` said that the node had
  not restarted.
- **Cause:** Only existing certificates were renewed. Until it restarts, a member answers TLS with the certificate that
  is meant for nodes. `status` took any failure of HTTPS for a pending restart, and that for a problem.
- **Fix:** `key certificate` generates a certificate for a running node that awaits its restart, if the directory has
  none. It leaves other nodes alone, since a public certificate may be only on the host. A command that meets a node's
  own certificate asks again over mutual TLS, as the operator. Plain HTTP would let anybody on the path downgrade the
  call. `status` notes a pending restart, and reports an untrusted certificate as a problem.
- **Cost:** Two handshakes for each call until the restart. A directory without the operator's key still fails until
  then.
- **Test:** `TestHTTPSIsTurnedOnForRunningNodes`, which fails without the fix.
