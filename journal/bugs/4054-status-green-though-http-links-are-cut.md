# 4054. `status` says that all is well while oracles cannot reach members, or members cannot reach oracles

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After such a cut, the death of one member stopped all verdicts.
- **Cause:** Only gateways probed the HTTP ports that they need.
- **Fix:** Oracles probe the members, and members probe each other and the oracles, with the same code.
- **Cost:** A handshake for each such pair every 5 s.
- **Test:** `TestMembersAndOraclesNameThePortsThatTheyCannotReach`.
