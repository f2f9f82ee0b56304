# A chain's packages

**Problem.** `internal/chain` was 61 files and 9,426 lines in one package: a state machine, a disk, Ethereum's RPC and the
offline recovery. All four reached into the fields of `State`, and geth's adapter into the node. A new engine had no border
to stand behind.

| option | why not, or why |
| --- | --- |
| Move the files, and export the fields that they share. | The least work, but the RPC could still have changed an account, and the salvage sealed blocks by its own copy of the steps. |
| An interface for each user of the state. | Each would have one implementation, and about thirty methods. |
| **Packages, with the state's fields private.** | Chosen. `machine` has a file of methods for each user: `host.go`, `stored.go` and `reads.go`. |

`history` is apart from `store`, because the RPC needs the first and must not have the second. `engine` is a leaf, so the
state machine's tests can run a real geth.

**Tests.** All 208 moved with their code. Those of the store and the RPC used to set the machine's fields. They now drive it
with messages, through `machinetest.Rig`, which shares its fake peers with the machine's own rig. One test of a voucher became
two. One wrong guess: a rig that restarts a chain at the present time seals the overdue block empty, which the old swap of a
pointer never did.
