# 1161. A file that loses its end under a running node is repaired one block a second

- **State:** fixed
- **Found by:** a fresh seed of the simulation of whole nodes
- **How it showed:** An oracle's record was cut short. 40 s later, it still answered a read of all promises with `unavailable`.
- **Cause:** A read stopped at its first damaged block, and only that one became a hole. Holes are repaired once a second.
- **Fix:** A read that finds damage also checks the records that follow in that file, up to the first intact one.
- **Test:** `TestOneReadFindsAllRecordsThatAFileHasLost`
