# Defaults that need no warning

**Decided:** a new network gets the safe behavior unasked, and an existing one only where that cannot stop it. This holds.

An independent review listed defaults whose danger only the manual named. Bugs 4730 to 4741 have each fix. These were the choices.

| problem | rejected | chosen |
| --- | --- | --- |
| Nodes listened on every interface. | A setting in `network.toml`: release 6 refuses that file, so no node could go back. The wildcard whenever a host lacks its address: a typing mistake would open every port. | The named address. `--listen` adds one. Only a successor, or a network from before release 7, falls back to the wildcard. |
| HTTP was plain. | HTTPS for test networks too: it would change what the benchmark measures. | HTTPS for a public network beyond loopback. |
| Late claims lapsed in minutes. | An archive by default: it stops on a full disk, and its memory grows by 25 MB a day. A month of blocks: a start reads an index for each of 2.6 million. | All oracles keep the week of `retain_for`, in the spare part of their disks. |
| A forgotten `--waive` counted at every start. | A block number in the flag: it needs no file, but changes a documented flag. | A note beside the anchor. |
| Half of the witnesses kept a restart down. | Refusing the layout: no fourth chain could join three zones. Any half: two elections might share no witness. | The half that lacks one whole zone. |
| `remove-chain` needed no backup. | One into a default directory: gigabytes that nobody asked for. | A flag for either choice. |

## Wrong guesses

- We thought that a name's loopback address was of no use. A host's nodes dial each other there (bug 4747).
- We thought that any source of a recovery could be asked for notes. Another team's disk is a source too (bug 4748).
- We thought that a pruned block proved nothing either way, and so could be forgotten. That erased the only evidence of a fork (bug 4749).

## Not measured

The start of an oracle with hundreds of gigabytes, and the speed of a network whose oracles do not recycle their files. No workload has that setting.
