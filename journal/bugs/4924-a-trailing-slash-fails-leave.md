# 4924. `leave --out` fails for an absolute path with a trailing slash

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It failed at its last step, and left the directory behind, so that a repeat was refused.
- **Cause:** Only relative paths were cleaned. The draft, whose name adds to the path, then lay inside the new directory.
- **Fix:** Every flag that takes a path is cleaned.
- **Cost:** none
- **Test:** `TestAPathLosesItsTrailingSlash`
