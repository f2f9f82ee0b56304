# 10. Impossible void positions, or impossible Raft messages, crash the sequencers

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** A void position beyond its block made the book panic, on every replica and at every start. Raft
  panicked at messages that no correct peer sends.
- **Cause:** Neither was checked before use.
- **Fix:** A sequencer ignores a settlement status whose void positions do not ascend within their block. A replica of
  either log drops a Raft message of a local type, or with an impossible term or index. A replica that lies within those
  bounds is still not defended against.
- **Cost:** none
- **Test:** `TestImpossibleVoidPositionsDoNotReachTheBook` and `TestNoMessageOfAPeerMakesAReplicaPanic`, which sends
  80,000 random messages. Both panic without the fix.
