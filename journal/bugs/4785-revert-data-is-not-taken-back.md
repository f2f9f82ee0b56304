# 4785. The stream of results does not take back a change of a revert's data alone

- **State:** open
- **Found by:** an independent review, by reading
- **Kind:** missed answer
- **Known issue:** If a leg runs again, and only its `error` or `revertData` changes, the stream of results does not say so.
- **No test:** No run has shown it. The loss of an earlier leg takes back all later results anyway.
- **How it showed:** [results-stream.md](../results-stream.md) says so. G60 names only the status, gas and logs.
- **Cause:** A cursor's digest covers what a stored receipt has, so that it outlasts a restart of the engine. That has no revert's data.
- **Fix:** None was tried. The engine could store a hash of that data with each receipt.
