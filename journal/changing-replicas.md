# Adding and removing replicas

**Problem.** A Raft ID was a position in `network.toml`, so the sequencers and settlement's members were fixed for good.
An independent review also showed that the reset of a restarted follower, by removing and adding it, is unsafe with an
even number of voters, which every way from three to five passes through.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| When is a list in force? | Once it is appended, as in the Raft thesis. It is a plain entry, and we call `ApplyConfChange`. | etcd's `ConfChange`, in force once applied. We store no commit index, so a restart would go back by several lists. |
| How many change at once? | One. | Joint consensus: raft cannot forget a follower's progress in a joint configuration. |
| The reset | A placeholder that acknowledges nothing holds the seat. | Resetting only with an odd number, or starting a new term at each restart of a follower. |
| Lasting IDs | Names. Each process numbers them for its own raft. | Numbers in the log: a replica on an empty disk knows neither its own nor its leader's. |
| What do manifests and handshakes pin? | The founders, which identify a log. Old manifests stay valid. | Nothing: an empty disk with an edited file could then found a second log. |

None of the rejected designs was built. Other majorities follow the list too. A new leader takes the index of the last
list as a bound on what earlier leaders have decided, because permits of two distant lists need not overlap. A member
proves the record's end only with a list that it has applied. Chains count pings and copies by the lists that they are
sent. An override carries the voters of its new log. Settlement's witnesses are still the sequencers in the file: they
only delay an election.

A leader makes a change only once it has committed an entry of its term, and the last change. A checkpoint carries the list.

## The search

`internal/platform/raftlog/model` visits every state of a model with elections, replication, barriers, changes, and
restarts on any prefix of a disk. It is written by hand in Go, so it runs with the other tests, but nothing proves that it
matches the code. Each of its findings therefore has a test on real replicas in `members_test.go`. Without the placeholder
it finds two different committed entries in six steps, with no disk lost.

Our first design was wrong in three ways. All concern unanimous elections, since an old disk has an old list.

1. It did not wait for a replica that the candidate's log had removed. But that removal may never have been committed,
   and the replica may hold the only complete log (seven steps, one lost disk). A second entry now confirms a removal.
2. It took any recent status of a learner as its consent. The learner may have been promoted since (nine steps). The
   status must now echo the election's term.
3. It could use a term again of which only a learner had entries. We saw that while writing the model, which then showed
   it in ten steps.

The price is that a majority's restart waits for every replica in the file, even one that has never run.

The final design is safe in these models. The tests visit smaller ones, with 2.2 million states in all, and `-deep` these.
Five founders with a restart and a change, and three founders with three terms and two restarts, did not end in 4 minutes.

| replicas, of which founders | terms | entries | restarts | changes | millions of states |
| --- | --- | --- | --- | --- | --- |
| 3, 1 | 3 | 3 | 3 | 2 | 10.0 |
| 3, 2 | 2 | 4 | 2 | 2 | 7.5 |
| 4, 3 | 2 | 2 | 2 | 0 | 2.8 |
| 4, 3 | 2 | 3 | 1 | 2 | 6.8 |
| 4, 4 | 2 | 3 | 1 | 1 | 5.0 |
| 5, 3 | 1 | 4 | 1 | 2 | 0.6 |
| 5, 4 | 2 | 2 | 1 | 1 | 11.1 |

The whole simulation then found that nobody was told when every disk had gone back to before a removal: the replicas
waited for the removed one for ever. They now name the command to run.

## Under load

Each run took the sequencers and then the members from three to five and back, and removed the leader each time. It sent
`steady.json` for 56 s, with up to 18 nodes and the load on 16 cores of a busy virtual machine.

| requests a second | most cores stolen | an addition; a removal | result |
| --- | --- | --- | --- |
| 8,000 | 5.0 | 3.7 to 4.3 s; 1.1 to 1.7 s | No refusal in 399,269 requests. The longest gap was 87 ms. |
| 20,000 | 11.3 | 5.5 to 9.7 s; 1.0 to 2.8 s | 2% refused, for overload and the gaps in nonces after it, while sequencers joined and left. The audit was clean. |
| 20,000 | 6.3 | 6.4 to 17.5 s; 1.1 to 2.1 s | Half refused or unanswered, and the load itself up to 1.8 s late. **The audit failed**, on a gap of 3.2 s. |

No promise broke in any. Another run at 20,000 refused nothing while the sequencers changed, and then met a full disk.
The two bad runs were short of cores, which more replicas make worse, but we have no run without changes to compare them
with. So changes at full load with no refusal are not shown.
