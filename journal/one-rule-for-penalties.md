# One rule for what a promise owes

## The problem

The book, the record's rules and both clients each worked out a penalty and its floor. Where they differed, a user was paid for a kept
promise ([4000](bugs/4000-kept-bundle-is-paid-as-a-split.md)), or 20,000 times its receipt ([4015](bugs/4015-lost-bundle-is-paid-its-cap.md)).

## The choice

`internal/core/penalty` has each formula once. It is pure and portable, so the Go client can import it. The TypeScript client shares its
table of cases.

## Closing a hole before `finish-upgrade`

Neither the record's rules nor the book's may change while a node of release 6 replays them. The options were these:

| where the request or the action is stopped | result |
| --- | --- |
| In the book | Replicas of the two releases would give different promises. |
| In the gateway | A gateway of release 6 would let it pass, and a repeat of an earlier promise would be refused. |
| The leader drops the frame | An old gateway would send it for ever, so one user could stop all of that gateway's requests. |
| The leader changes what it writes, so that both books refuse | Taken. What a leader writes is no rule. |
| A member does not write the action | Taken too. Only this protects the promises that were made before the upgrade. |
