# 4065. A replica deletes its intact anchor if `flock` fails for any reason

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `flock` gave `ENOLCK` on the anchors' volume at one start. All three sequencers replaced their anchors, and stayed down until a waiver.
- **Cause:** `LockToWrite` returned false for every error, and that was taken for "another process has it". A node also unlocked its data directory before it had
  closed its anchor, so its own next process could find the anchor in use.
- **Fix:** Only `EWOULDBLOCK` means that, and any other error stops the start. A node's data directory stays locked until its process ends, and a failure of that lock names its cause too.
- **Cost:** A replica no longer starts on a volume that never has locks. It lost its anchor there at every start.
- **Test:** `TestAnAnchorThatCannotBeLockedIsKept`, `TestNoOtherProcessGetsTheDataDirectoryWhileANodeFinishes`
