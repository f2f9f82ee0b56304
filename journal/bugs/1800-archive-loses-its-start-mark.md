# 1800. An archive that lost its oldest files with their mark called those blocks pruned

- **State:** fixed
- **Found by:** an independent check, on real processes
- **How it showed:** After the loss of `00…01.*`, an archive oracle was ready, and answered `pruned` for the first promise.
- **Cause:** The mark of bug 1316 had the stem of the first segment, and a log without a mark began at its first segment.
- **Fix:** The mark has another name, and an archive also keeps its first block's number outside the record's directory.
- **Cost:** None. A node that prunes, and loses both its mark and its oldest files, still takes those for pruned.
- **Test:** `TestAnArchiveMissesItsOldestFilesThoughTheirMarkIsLostToo`.
