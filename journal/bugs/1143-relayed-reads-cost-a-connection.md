# 1143. Too many relayed reads cost a client its connection, and its other answers

- **State:** fixed
- **Found by:** looking for the mistake of [bug 1071](1071-too-many-closing-connections-lose-answers.md) in the other pools
- **How it would show:** Nine or more chains fall silent while wallets poll them. A gateway then resets the connection with
  the most relayed calls, although it may owe receipts.
- **Cause:** The queues of reads keep a gateway within its 2,048 relayed calls only if there are eight of them, as with six chains.
- **Fix:** An eviction cancels that client's relayed calls, which end as if the node had not answered.
- **Test:** `TestAClientThatLosesItsRelayedCallsKeepsItsOtherAnswers`
